package simfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"baton/internal/operator/api/model"
)

// parser makes a Row of a line's cells.
type parser struct {
	header *header
	plans  []string
	labels map[Labels]*Labels // those that have been checked
}

func (p *parser) row(cells []string) (row Row, err error) {
	split := p.header.splitNumber(cells)
	if n := len(p.header.names); len(cells) > n && (!isBlank(cells[n:]) || split >= 0) {
		if strings.Contains(cells[n-1], "\r") {
			return row, errMixedLineEnds
		}
		return row, fmt.Errorf("it has %d cells and the header has %d; a cell with %q in it needs quotation marks", len(cells), n, p.header.separator)
	}
	if split >= 0 {
		return row, fmt.Errorf("%s and %s, in columns %d and %d, may be one number; write it without commas, or if they are two, put a 0 before the first",
			shown(cells[split]), shown(cells[split+1]), split+1, split+2)
	}
	if n := len(p.header.names); len(cells) < n && p.header.separator == ' ' {
		return row, fmt.Errorf("it has %d cells and the header has %d; between spaces, nothing shows which is missing", len(cells), n)
	}
	cell := func(c column) string {
		if i := p.header.place[c]; i >= 0 && i < len(cells) {
			return text(cells[i])
		}
		return ""
	}
	keys := [3]string{cell(colK), cell(colOP), cell(colOPc)}
	switch kind := cmp.Or(strings.ToLower(cell(colOPType)), p.header.opType); {
	case !p.header.has(colOPOrOPc):
	case kind == "op":
		keys[1] = cell(colOPOrOPc)
	case kind == "opc":
		keys[2] = cell(colOPOrOPc)
	default:
		return row, errors.New("OP_Type must be op or opc")
	}
	if p.header.has(colAlgorithm) && !strings.EqualFold(cell(colAlgorithm), "mil") {
		return row, errors.New("its Auth is not mil, and Milenage is the only algorithm here; put a # before the row to leave it out")
	}
	var errs [5]error
	row.IMSI, errs[0] = parseIMSI(cell(colIMSI))
	row.K, row.OPc, row.KeepKeys, errs[1] = parseKeys(keys)
	row.MSISDN, errs[2] = parseMSISDN(cell(colMSISDN))
	row.Labels, errs[3] = p.share(Labels{cell(colPlan), cell(colHome), cell(colAnchor)}, row.KeepKeys)
	var opening Opening
	opening, errs[4] = parseOpening(cell(colSQN), p.header.sqnBase, cell(colBarred), cell(colBalance))
	if opening != (Opening{}) {
		row.Opening = new(opening)
	}
	return row, cmp.Or(errs[:]...)
}

func (p *parser) share(l Labels, exported bool) (*Labels, error) {
	if shared, ok := p.labels[l]; ok {
		return shared, nil
	}
	if mayBeKey(l.Plan) && !exported && !slices.Contains(p.plans, l.Plan) || mayBeKey(l.Home) || mayBeKey(l.Anchor) {
		return nil, errors.New("the plan, home or anchor looks like a key; check that the cells are in the header's order")
	}
	if l.Plan != "" {
		if err := model.CheckPlanName(l.Plan); err != nil {
			return nil, err
		}
	}
	shared := &Labels{strings.Clone(l.Plan), strings.Clone(l.Home), strings.Clone(l.Anchor)}
	p.labels[*shared] = shared
	return shared, nil
}
