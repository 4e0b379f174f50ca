package charging

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

func written(t *testing.T, f Format, records ...Record) []byte {
	var out bytes.Buffer
	w, err := NewWriter(&out, f)
	must(t, err)
	must(t, w.Write(records))
	must(t, w.Close())
	return out.Bytes()
}

// Bug 414.
func TestTimesAreOfOneWidth(t *testing.T) {
	for _, f := range []Format{CSV, JSONLines} {
		text := string(written(t, f, Record{RecordOpeningTime: 1_800_000_000_000}, Record{RecordOpeningTime: 1_800_000_000_860}))
		if !strings.Contains(text, "2027-01-15T08:00:00.000Z") || !strings.Contains(text, "2027-01-15T08:00:00.860Z") {
			t.Errorf("%s has %s", f, text)
		}
	}
}

// Bug 423.
func TestParquetHasATimestampAndOnlyTheEncodingsThatEveryReaderHas(t *testing.T) {
	data := written(t, Parquet, Record{RecordID: "a", RecordOpeningTime: 1})
	file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
	must(t, err)
	if !strings.Contains(file.Schema().String(), "int64 recordOpeningTime (TIMESTAMP(isAdjustedToUTC=true,unit=MILLIS))") {
		t.Errorf("the schema is %v", file.Schema())
	}
	common := []format.Encoding{format.Plain, format.RLE, format.RLEDictionary}
	for _, column := range file.Metadata().RowGroups[0].Columns {
		for _, encoding := range column.MetaData.Encoding {
			if !slices.Contains(common, encoding) {
				t.Errorf("%v is in %v", column.MetaData.PathInSchema, encoding)
			}
		}
	}
}
