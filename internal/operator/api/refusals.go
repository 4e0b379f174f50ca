package api

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"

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

// maxValues is more than a full batch has. A move's cells do not count, as long as they are cells.
const maxValues = 16 * admin.MaxBatch

// boundedJSON refuses a body with more in it than a batch, before each part is built and found at fault.
var boundedJSON = huma.Format{
	Marshal: huma.DefaultJSONFormat.Marshal,
	Unmarshal: func(body []byte, v any) error {
		if holdsTooMuch(body) {
			return fmt.Errorf("a batch may have %d items at most", admin.MaxBatch)
		}
		return json.Unmarshal(body, v)
	},
}

func holdsTooMuch(body []byte) bool {
	const maxObjects = 1 + admin.MaxBatch // the body is one
	if bytes.Count(body, []byte("{")) <= maxObjects && bytes.Count(body, []byte(",")) < maxValues {
		return false
	}
	tokens := json.NewDecoder(bytes.NewReader(body))
	tokens.UseNumber()
	var last json.Token
	inCells := false
	for objects, others := 0, 0; objects <= maxObjects && others <= 2*maxValues; { // a value may have a name
		token, err := tokens.Token()
		if err != nil {
			return false
		}
		number, _ := token.(json.Number)
		_, notCell := strconv.ParseUint(string(number), 10, 32)
		switch {
		case inCells && notCell == nil:
			continue
		case token == json.Delim('{'):
			objects++
		default:
			others++
		}
		inCells, last = last == "cells" && token == json.Delim('['), token
	}
	return true
}
