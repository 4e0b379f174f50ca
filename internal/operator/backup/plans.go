package backup

import (
	"slices"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// addPlans adds those of a home's plans that no earlier home has. Only a plan without subscribers
// is deleted, so those of a home's last page cover its subscribers as they then were.
func (c *Contents) addPlans(plans []admin.Plan) {
	if c.Promises == nil {
		c.Promises = map[string]session.Promise{}
	}
	earlier := c.Plans
	for _, p := range plans {
		if slices.ContainsFunc(earlier, func(has model.Plan) bool { return has.Name == p.Name }) {
			continue
		}
		c.Plans = append(c.Plans, model.PlanOf(p))
		if p.Tariff.Promised.Month != 0 {
			c.Promises[p.Name] = p.Tariff.Promised
		}
	}
}

// homePlans returns the plans as the homes had them.
func (c *Contents) homePlans() (plans []admin.Plan) {
	for _, saved := range c.Plans {
		p := saved.Plan(saved.Name)
		p.Tariff.Promised = c.Promises[p.Name]
		plans = append(plans, p)
	}
	return plans
}
