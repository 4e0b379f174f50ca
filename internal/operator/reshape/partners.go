package reshape

import (
	"context"
	"fmt"
	"slices"

	"baton/internal/operator/api/model"
)

// checkPartners refuses a new or changed agreement whose plan does not exist, since none of its new roamers could register.
func (r *Reshaper) checkPartners(ctx context.Context, p *Plan) error {
	for _, partner := range p.wish.Partners {
		if partner.AUSF == "" || slices.Contains(p.from.Partners, partner) {
			continue
		}
		plans, err := r.Client.Plans(ctx)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(plans, func(plan model.Plan) bool { return plan.Name == partner.Plan }) {
			return fmt.Errorf("the agreement with %s names the plan %.70q, which does not exist; make it first, with `baton plan set`", partner.Name, partner.Plan)
		}
	}
	return nil
}
