package model

import (
	"net/netip"
	"time"

	"baton/internal/model/federation"
)

// Emergencies is some uses of the emergency service.
type Emergencies struct {
	Uses        []EmergencyUse `json:"uses" doc:"The latest first"`
	Next        time.Time      `json:"next,omitzero" required:"false" doc:"The until of the next page, if there may be earlier ones"`
	Unreachable []string       `json:"unreachable,omitempty" doc:"Home shards that did not answer"`
}

// EmergencyUse says that a phone began to send to an emergency destination, or went on at another core or cell.
type EmergencyUse struct {
	At         time.Time `json:"at"`
	IMSI       string    `json:"imsi"`
	Session    string    `json:"session"`
	Address    string    `json:"address" doc:"The phone's, which is what the emergency centre saw, unless it saw sos_address"`
	SOSAddress string    `json:"sos_address,omitempty" doc:"That of a standard UE's emergency session, if the federation has an IMS"`
	Core       string    `json:"core"`
	Cell       uint32    `json:"cell"`

	Holder
}

// Destinations is the lists of the federation file.
type Destinations struct {
	Emergency []string `json:"emergency"`
	Free      []string `json:"free"`
	Voice     []string `json:"voice"`
}

// DestinationsOf converts the file's.
func DestinationsOf(d *federation.Destinations) Destinations {
	texts := func(prefixes []netip.Prefix) []string {
		list := make([]string, len(prefixes))
		for i, p := range prefixes {
			list[i] = p.String()
		}
		return list
	}
	return Destinations{texts(d.Emergency), texts(d.Free), texts(d.Voice)}
}
