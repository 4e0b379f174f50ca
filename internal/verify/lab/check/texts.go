package check

import (
	"fmt"

	"baton/internal/verify/lab/history"
)

// judgeTexts judges texts_once_in_order: by what a crowd has seen of its texts, and by each phone's bill.
func (s *Summary) judgeTexts(c *history.Crowd, all accounts) {
	texts, promise := c.Totals.Texts, &s.Promises.TextsOnceInOrder
	if texts == nil {
		return
	}
	s.Texts.Add(texts.TextCounts)
	s.TextSaving.Merge(&texts.Saving)
	s.TextDelivery.Merge(&texts.Delivery)
	promise.merge(&Promise{Checked: max(texts.Acknowledged, texts.Broken()), Violations: texts.Broken(), Examples: texts.Examples})
	for i := range min(len(c.Phones), len(texts.LeastSMS), len(texts.MostSMS)) {
		imsi := c.Phones[i].IMSI
		if billed := all[imsi].sms; billed < texts.LeastSMS[i] || billed > texts.MostSMS[i] {
			promise.Checked++
			promise.fail(func() string {
				return fmt.Sprintf("%v was billed for %d SMS; it sent %d, and %d were delivered", imsi, billed, texts.MostSMS[i], texts.LeastSMS[i])
			})
		}
	}
}
