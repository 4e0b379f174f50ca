package orbit

import (
	"bytes"
	"cmp"
	"compress/zlib"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"strings"
)

// Packed cells are Base64 of a zlib stream, so that a quarter of a million fit in a federation file. The stream has signed varints:
// the number of cells, then a column each of latitudes, longitudes and weights. Each value is the difference from the one before, which
// repeats along a grid. Angles are in thousandths of a degree, or 111 m. The names follow, with a newline after each but the last.
const (
	packedPerDegree = 1000
	maxPackedBytes  = 64 << 20
)

var errPacked = errors.New("packed_cells is damaged; set the cells again with `baton sky set --cells`")

// SetCells replaces the cells, which must each pass Check. It packs them if they are too many to list.
func (c *Config) SetCells(cells []Place) {
	c.Cells, c.PackedCells = cells, ""
	if len(cells) > maxListedCells {
		c.Cells, c.PackedCells = nil, pack(cells)
	}
}

func pack(cells []Place) string {
	raw := binary.AppendVarint(nil, int64(len(cells)))
	for _, column := range []func(Place) float64{
		func(p Place) float64 { return *p.LatDeg * packedPerDegree },
		func(p Place) float64 { return *p.LonDeg * packedPerDegree },
		func(p Place) float64 { return float64(p.Weight) },
	} {
		var last int64
		for _, p := range cells {
			value := int64(math.Round(column(p)))
			raw = binary.AppendVarint(raw, value-last)
			last = value
		}
	}
	names := make([]string, len(cells))
	for i, p := range cells {
		names[i] = p.Name
	}
	var packed bytes.Buffer
	writer := zlib.NewWriter(&packed)
	_, _ = writer.Write(append(raw, strings.Join(names, "\n")...)) // a buffer takes all
	_ = writer.Close()
	return base64.StdEncoding.EncodeToString(packed.Bytes())
}

func unpack(text string) ([]Place, error) {
	stream, err := zlib.NewReader(base64.NewDecoder(base64.StdEncoding, strings.NewReader(text)))
	if err != nil {
		return nil, errPacked
	}
	raw, err := io.ReadAll(io.LimitReader(stream, maxPackedBytes+1))
	reader := bytes.NewBuffer(raw)
	count, countErr := binary.ReadVarint(reader)
	if cmp.Or(err, countErr) != nil || len(raw) > maxPackedBytes || count < 1 || count > MaxCells {
		return nil, errPacked
	}
	var columns [3][]float64
	for c, unit := range []float64{packedPerDegree, packedPerDegree, 1} {
		columns[c] = make([]float64, count)
		var value int64
		for i := range columns[c] {
			difference, err := binary.ReadVarint(reader)
			if err != nil {
				return nil, errPacked
			}
			value += difference
			columns[c][i] = float64(value) / unit
		}
	}
	cells := make([]Place, count)
	names := strings.SplitN(reader.String(), "\n", len(cells))
	if len(names) != len(cells) {
		return nil, errPacked
	}
	for i := range cells {
		cells[i] = Place{Name: names[i], LatDeg: &columns[0][i], LonDeg: &columns[1][i], Weight: int(columns[2][i])}
	}
	return cells, nil
}
