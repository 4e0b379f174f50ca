package model

import "baton/internal/model/federation"

// Partners lists the roaming agreements.
type Partners struct {
	Partners []federation.Partner `json:"partners"`
}
