package model

import (
	"fmt"

	"baton/internal/model/federation"
)

// Cursor is a ledger's durable cursor.
type Cursor struct {
	Ledger   string `json:"ledger,omitempty" maxLength:"200" doc:"As the page that was stored names it. Required in a federation that was restored"`
	Position uint64 `json:"position" doc:"The first position that the consumer has not stored"`
	Consumer string `json:"consumer,omitempty" pattern:"^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$" patternDescription:"up to 64 letters, digits, points and hyphens" doc:"Default: the one named default"`
	Reserve  bool   `json:"reserve,omitempty" doc:"Move no cursor, but keep for that consumer all records that are still there, unless it has been forgotten. The position must be 0"`
	Revive   bool   `json:"revive,omitempty" doc:"Move no cursor, but let a consumer that has been forgotten begin again. The position must be 0"`
	Tenure   uint64 `json:"tenure,omitempty" maximum:"9007199254740991" doc:"If given, the cursor is refused once one with a higher tenure has come. --take-over raises it"`
	Storing  bool   `json:"storing,omitempty" doc:"Move no cursor, but say that the records up to the position are about to be stored. A take-over then waits for that cursor. It needs a tenure"`
}

// CheckServed fails if t cannot name a core that served one of the records. A file may lag behind a new plane.
func (p *LedgerPage) CheckServed(t *federation.Topology) error {
	for i := range p.Records {
		if core := p.Records[i].Served.Core(); t.Core(core) == nil {
			return fmt.Errorf("record %d was served by core %d, which revision %d of %s does not have", p.First+uint64(i), core, t.Revision, federation.FileName)
		}
	}
	return nil
}
