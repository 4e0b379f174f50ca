package admin

import (
	"bytes"
	"encoding/gob"
	"reflect"
)

func init() {
	for _, v := range []any{
		PutPlan{}, ListPlans{}, PutSubscribers{}, ChangeSubscribers{}, GetSubscribers{}, ScanSubscribers{},
		NewVector{}, ReadLedger{}, CommitLedger{}, Announce{}, Drain{}, Inspect{}, GetStatus{},
		Done{}, Refusal{}, []Plan{}, []Result{}, []SubscriberInfo{}, SubscriberPage{}, Vector{},
		LedgerPage{}, Holding{}, NodeStatus{},
	} {
		// gob would name a type by its package's path, which must be free to change.
		name := reflect.TypeOf(v).String()
		if reflect.TypeOf(v).Name() != "" {
			name = "baton/internal/" + name
		}
		gob.RegisterName(name, v)
	}
}

// Encode serialises a request, an answer or a Refusal. The first release stored
// them in shards' logs in this form, so their types and fields keep their names.
func Encode(v any) ([]byte, error) {
	var buf bytes.Buffer
	err := gob.NewEncoder(&buf).Encode(&v)
	return buf.Bytes(), err
}

// Decode is the inverse of Encode.
func Decode(b []byte) (v any, err error) {
	err = gob.NewDecoder(bytes.NewReader(b)).Decode(&v)
	return v, err
}
