package api

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/danielgtaylor/huma/v2"

	"baton/internal/protocol/admin"
)

// A refusal names this many faults, in this many characters each.
const (
	maxFaults     = 20
	maxFaultRunes = 200
)

// shortRefusals keeps an error short, and from quoting the request, which may hold SIM keys.
func shortRefusals(_ huma.Context, _ string, v any) (any, error) {
	problem, ok := v.(*huma.ErrorModel)
	if !ok {
		return v, nil
	}
	if len(problem.Errors) > maxFaults {
		problem.Detail += fmt.Sprintf("; these are the first %d of %d faults", maxFaults, len(problem.Errors))
		problem.Errors = problem.Errors[:maxFaults]
	}
	for _, fault := range problem.Errors {
		fault.Value = nil
		fault.Location = fmt.Sprintf("%.*s", maxFaultRunes, fault.Location)
		fault.Message = fmt.Sprintf("%.*s", maxFaultRunes, fault.Message)
	}
	return v, nil
}

// boundedJSON refuses a body with more objects than a batch, before each is built and found at fault.
var boundedJSON = huma.Format{
	Marshal: huma.DefaultJSONFormat.Marshal,
	Unmarshal: func(body []byte, v any) error {
		if tooManyObjects(body) {
			return fmt.Errorf("a batch may have %d items at most", admin.MaxBatch)
		}
		return json.Unmarshal(body, v)
	},
}

func tooManyObjects(body []byte) bool {
	const most = 1 + admin.MaxBatch // the body is one
	if bytes.Count(body, []byte("{")) <= most {
		return false
	}
	tokens := json.NewDecoder(bytes.NewReader(body))
	for objects := 0; objects <= most; {
		token, err := tokens.Token()
		if err != nil {
			return false
		}
		if token == json.Delim('{') {
			objects++
		}
	}
	return true
}
