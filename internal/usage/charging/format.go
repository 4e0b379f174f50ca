package charging

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"strconv"

	"github.com/parquet-go/parquet-go"
)

// Format is a file format of records, and the file name's extension.
type Format string

// The formats.
const (
	CSV       Format = "csv"
	JSONLines Format = "jsonl"
	Parquet   Format = "parquet"
)

// Writer writes records in one format. Close ends the output, and leaves the file open.
type Writer interface {
	Write(records []Record) error
	Close() error
}

// NewWriter returns a writer of that format.
func NewWriter(w io.Writer, format Format) (Writer, error) {
	switch format {
	case CSV:
		out := csvWriter{csv.NewWriter(w)}
		return out, out.Writer.Write(Columns)
	case JSONLines:
		return jsonWriter{bufio.NewWriter(w)}, nil
	case Parquet: // strings are plain, since some readers refuse the delta encodings
		return parquetWriter{parquet.NewGenericWriter[Record](w, parquet.Compression(&parquet.Snappy), parquet.MaxRowsPerRowGroup(250_000),
			parquet.DefaultEncodingFor(parquet.ByteArray, &parquet.Plain))}, nil
	}
	return nil, fmt.Errorf("format %q is not %s, %s or %s", format, CSV, JSONLines, Parquet)
}

type csvWriter struct{ *csv.Writer }

func (w csvWriter) Write(records []Record) error {
	cells := make([]string, len(Columns))
	for i := range records {
		for j, value := range records[i].values() {
			switch v := value.(type) {
			case string:
				cells[j] = v
			case int64:
				cells[j] = strconv.FormatInt(v, 10)
			case Instant:
				cells[j] = v.String()
			}
		}
		if err := w.Writer.Write(cells); err != nil {
			return err
		}
	}
	return nil
}

func (w csvWriter) Close() error {
	w.Flush()
	return w.Error()
}

type jsonWriter struct{ out *bufio.Writer }

func (w jsonWriter) Write(records []Record) error {
	encoder := json.NewEncoder(w.out)
	for i := range records {
		if err := encoder.Encode(&records[i]); err != nil {
			return err
		}
	}
	return nil
}

func (w jsonWriter) Close() error { return w.out.Flush() }

type parquetWriter struct{ *parquet.GenericWriter[Record] }

func (w parquetWriter) Write(records []Record) error {
	_, err := w.GenericWriter.Write(records)
	return err
}
