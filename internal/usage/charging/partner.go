package charging

import (
	"fmt"
	"slices"
	"strings"

	"baton/internal/model/federation"
)

// PartnerPrefix and a partner's name make the name of a consumer that gets only the records of that partner's subscribers.
// A store belongs to one consumer, so no forgotten flag can put anybody else's records in a partner's.
const PartnerPrefix = "partner."

// partner returns nil for a consumer that gets every record.
func (c *Consumer) partner(t *federation.Topology) (*federation.Partner, error) {
	name, isPartner := strings.CutPrefix(c.Name, PartnerPrefix)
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
