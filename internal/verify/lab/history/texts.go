package history

// Texts is what became of a crowd's texts. Sender and receiver are in one crowd, which follows each text itself.
type Texts struct {
	TextCounts
	Examples []string  `json:"examples"` // the first few that broke the promise
	Saving   Histogram `json:"saving"`   // from sending to the acknowledgement
	Delivery Histogram `json:"delivery"` // from sending to the receiver
	// LeastSMS and MostSMS bound each phone's bill: by what has been delivered, and by what it sent.
	LeastSMS []uint32 `json:"least_sms"`
	MostSMS  []uint32 `json:"most_sms"`
}

// TextCounts counts texts.
type TextCounts struct {
	Sent         uint64 `json:"sent"`
	Acknowledged uint64 `json:"acknowledged"`
	Delivered    uint64 `json:"delivered"`
	Failed       uint64 `json:"failed"`   // as their senders were told
	Waiting      uint64 `json:"waiting"`  // for a receiver that had no service at the end
	Repeated     uint64 `json:"repeated"` // to a standard UE whose acknowledgement was lost

	// Each of these breaks the promise.
	Lost       uint64 `json:"lost"` // or a report that was asked for is
	Doubled    uint64 `json:"doubled"`
	OutOfOrder uint64 `json:"out_of_order"`
	Wrong      uint64 `json:"wrong"` // in its content, its sender or its receiver; or a report is untrue
}

// Broken counts the violations.
func (c *TextCounts) Broken() uint64 { return c.Lost + c.Doubled + c.OutOfOrder + c.Wrong }

// Add adds another crowd's.
func (c *TextCounts) Add(o TextCounts) {
	c.Sent += o.Sent
	c.Acknowledged += o.Acknowledged
	c.Delivered += o.Delivered
	c.Failed += o.Failed
	c.Waiting += o.Waiting
	c.Repeated += o.Repeated
	c.Lost += o.Lost
	c.Doubled += o.Doubled
	c.OutOfOrder += o.OutOfOrder
	c.Wrong += o.Wrong
}
