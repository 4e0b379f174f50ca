package model

import "time"

// Notices is the oldest that a home shard has yet to see sent.
type Notices struct {
	Notices []Notice     `json:"notices"`
	Next    NoticeCursor `json:"next" doc:"Put this as the cursor once they have been"`
}

// NoticeCursor is the first notice that has not been sent.
type NoticeCursor struct {
	Ledger   string   `json:"ledger" minLength:"1" maxLength:"200"`
	Position uint64   `json:"position"`
	Again    []uint64 `json:"again,omitempty" maxItems:"256" doc:"The positions before it of notices that were not taken. They go to the back of the queue."`
}

// Notice is a webhook's body.
type Notice struct {
	ID        string     `json:"id" doc:"Unique for ever, and the same in every repeat"`
	Type      string     `json:"type" enum:"allowance.used,balance.low"`
	Timestamp time.Time  `json:"timestamp"`
	Data      NoticeData `json:"data"`
}

// NoticeData says who has crossed which threshold.
type NoticeData struct {
	IMSI      string `json:"imsi"`
	MSISDN    string `json:"msisdn,omitempty"`
	Percent   uint8  `json:"percent,omitempty"`
	LeftBytes uint64 `json:"left_bytes"`
}

// SavedNotices is a page of a backup.
type SavedNotices struct {
	Coded []byte `json:"coded,omitempty"`
	Next  uint64 `json:"next,omitempty" doc:"The from of the next page"`
}
