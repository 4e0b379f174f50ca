package client

import (
	"fmt"
	"testing"
)

func TestBatchesAreCutByBytesAsWellAsByCount(t *testing.T) {
	bytes := make([]int, batchSize+4)
	bytes[0], bytes[1], bytes[2] = batchBytes/2, batchBytes/2, 2*batchBytes
	indexes := make([]int, len(bytes))
	for i := range indexes {
		indexes[i] = i
	}
	var sizes []int
	for _, batch := range batchesOf(indexes, func(i int) int { return bytes[i] }) {
		sizes = append(sizes, len(batch))
	}
	if fmt.Sprint(sizes) != fmt.Sprint([]int{2, 1, batchSize, 1}) {
		t.Errorf("the batches have %v items", sizes)
	}
}
