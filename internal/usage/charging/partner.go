package charging

import (
	"fmt"
	"slices"
	"strings"

	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

// partner returns nil for a consumer that gets every record.
func (c *Consumer) partner(t *federation.Topology) (*federation.Partner, error) {
	name, isPartner := strings.CutPrefix(c.Name, admin.PartnerPrefix)
	if !isPartner {
		return nil, nil
	}
	p := t.PartnerNamed(name)
	if p == nil {
		return nil, fmt.Errorf("no partner is named %q; `baton partners` lists them", name)
	}
	return p, nil
}

// own removes the records that are not for the round's consumer.
func (r *round) own(records []Record) []Record {
	if r.only == nil {
		return records
	}
	return slices.DeleteFunc(records, func(record Record) bool { return !r.only.Has(strings.TrimPrefix(record.SubscriberIdentifier, "imsi-")) })
}
