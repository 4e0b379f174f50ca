package home

const pageRows = 4096

// table holds the subscribers by row. It grows a page at a time: copying one
// slice of millions cannot be interrupted, so a garbage collection that began
// meanwhile would stop the whole process, packets and all, until it was done.
type table struct {
	pages []*[pageRows]subscriber
	rows  int
}

func (t *table) at(row Row) *subscriber { return &t.pages[row/pageRows][row%pageRows] }

// add appends an empty row.
func (t *table) add() Row {
	if t.rows%pageRows == 0 {
		t.pages = append(t.pages, new([pageRows]subscriber))
	}
	t.rows++
	return Row(t.rows - 1)
}
