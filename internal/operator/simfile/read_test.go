package simfile

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"testing"

	"baton/internal/protocol/admin"

	"golang.org/x/text/encoding/unicode"

	"baton/internal/operator/api/model"
)

// Test set 1 of TS 35.207.
const (
	k   = "465b5ce8b199b49faa5f0a2ee238a6bc"
	op  = "cdc202d5123e20f62b6d676ac72cb318"
	opc = "cd63cb71954a9f4e48a5994e37a02baf"
)

var withKeys = strings.NewReplacer("{K}", k, "{OPC}", opc, "{OP}", op, "{UPPER_K}", strings.ToUpper(k))

func TestEveryOrdinaryFormGivesTheSameSubscriber(t *testing.T) {
	const plain = "imsi,k,opc,msisdn,plan\n001010000000001,{K},{OPC},447700900001,Básico\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(withKeys.Replace(strings.ReplaceAll(plain, ",", "\t")))
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"plain":              plain,
		"no last newline":    strings.TrimSpace(plain),
		"Windows":            "\ufeff" + strings.ReplaceAll(plain, "\n", "\r\n"),
		"Macintosh":          strings.ReplaceAll(plain, "\n", "\r"),
		"Unicode text":       utf16,
		"semicolons":         "sep=;\n" + strings.ReplaceAll(plain, ",", ";"),
		"bars":               strings.ReplaceAll(plain, ",", " | "),
		"titles and blanks":  "Batch 7, IMSI list\n\n,,,,\n" + plain + ",,,,\n\n# end\n\x1a",
		"joined files":       plain + "\ufeffIMSI,K,OPc,MSISDN,Plan\n",
		"op for opc":         "imsi,k,op,msisdn,plan\n001010000000001,{K},{OP},447700900001,Básico\n",
		"both columns":       "imsi,k,op,opc,msisdn,plan\n001010000000001,{K},,{OPC},447700900001,Básico\n",
		"both, agreeing":     "imsi,k,op,opc,msisdn,plan\n001010000000001,{K},{OP},{OPC},447700900001,Básico\n",
		"a title of names":   "[IMSI KI OPC list]\n" + plain,
		"a vendor's columns": "#,Plan,ICCID,OPc (hex),Ki,PIN1, IMSI ,MSISDN,,\n#1,Básico,8.9E+18,0x{OPC},{UPPER_K},0000,001010000000001,+44 7700 900-001,,\n",
		"guarded as text":    "imsi,k,opc,msisdn,plan\n=\"001010000000001\",\"{K}\",'{OPC},\"=\"\"447700900001\"\"\",\u00a0Básico \n",
		"prefixed":           "supi,k,opc,msisdn,plan\nimsi-001010000000001,{K},{OPC},msisdn-447700900001,Básico\n",
		"shown as numbers":   "imsi,k,opc,msisdn,plan\n001-01-0000000001,{K},{OPC},\"447,700,900,001.00\",Básico\n",
		"a whole exponent":   "imsi,k,opc,msisdn,plan\n001 01 0000000001,{K},{OPC},4.47700900001E+11,Básico\n",
	} {
		t.Run(name, func(t *testing.T) {
			file, err := Read(strings.NewReader(withKeys.Replace(text)))
			if err != nil || len(file.Rows) != 1 {
				t.Fatalf("got %+v, %v", file, err)
			}
			r := file.Rows[0]
			got := fmt.Sprintln(r.IMSI, hex.EncodeToString(r.K[:]), hex.EncodeToString(r.OPc[:]), r.MSISDN, r.Plan)
			if want := fmt.Sprintln("001010000000001", k, opc, "447700900001", "Básico"); got != want {
				t.Errorf("got %q, want %q", got, want)
			}
		})
	}
}

func TestVendorsAndOtherCoresFilesGiveTheSameSubscribers(t *testing.T) {
	const bare, numbered = "1  0 -|2  0 -|3  0 -", "1 447700900001 0 -|2 447700900002 0 -|3 447700900003 0 -"
	const open5GS = "1 447700900001 4660 active|2  0 active|3  0 barred"
	for name, want := range map[string]string{
		"spaces.txt":   numbered,
		"vendor.out":   bare,
		"user_db.csv":  "1  4660 -|2  0 -|3  255 -",
		"open5gs.json": open5GS,
		"open5gs.csv":  open5GS,
		"magma.json":   "1 447700900001 0 active|2  0 active|3  0 barred",
		"magma.csv":    "1  0 active|2  0 active|3  0 barred",
	} {
		text, err := os.ReadFile("testdata/" + name)
		if err != nil {
			t.Fatal(err)
		}
		forms := [][]byte{text, append([]byte("\ufeff"), bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))...)}
		if name == "open5gs.json" {
			forms = append(forms, fmt.Appendf(nil, "[%s]", bytes.ReplaceAll(bytes.TrimSpace(text), []byte("\n"), []byte(",\n"))))
		}
		for _, form := range forms {
			file, err := Read(bytes.NewReader(form))
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			var got []string
			for _, r := range file.Rows {
				if hex.EncodeToString(r.K[:]) != k || hex.EncodeToString(r.OPc[:]) != opc {
					t.Errorf("%s: line %d has other keys", name, r.Line)
				}
				o := cmp.Or(r.Opening, new(Opening))
				bar := map[bool]string{false: "active", true: "barred"}[o.Barred]
				if o.Given != admin.GivesBar {
					bar = "-"
				}
				got = append(got, fmt.Sprint(strings.TrimPrefix(r.IMSI.String(), "00101000000000"), " ", r.MSISDN, " ", o.SQN, " ", bar))
			}
			if strings.Join(got, "|") != want {
				t.Errorf("%s gives %q, want %q", name, got, want)
			}
		}
	}
}

func TestDamageIsRefusedWithItsLineAndCause(t *testing.T) {
	const open5GS = `{"imsi": "310150000000001", "security": {"k": "{K}", "opc": "{OPC}"}}`
	const head = "A title\nimsi,k,opc,msisdn,plan\n310150000000009,{K},{OPC},,\n\n"
	for _, c := range []struct{ text, want string }{
		{head + "3.1E+14,{K},{OPC},,", `line 5: IMSI "3.1E+14" is in scientific notation`},
		{head + "3.10150000000000E+14,{K},{OPC},,", "line 5: IMSI \"3.10150000000000E+14\" is in scientific"},
		{head + "1010000000001,{K},{OPC},,", "line 5: IMSI \"1010000000001\" has lost its leading zeros"},
		{head + "3101500000000011,{K},{OPC},,", "has 16 digits"},
		{head + "#REF!,{K},{OPC},,", `line 5: IMSI "#REF!" must be digits`},
		{head + ",{K},{OPC},,", "line 5: the IMSI is empty"},
		{head + "310150000000009,{K},{OPC},,", "line 5: IMSI 310150000000009 is a duplicate of line 3"},
		{head + "{K},310150000000001,{OPC},,", "line 5: IMSI has 32 characters"},
		{head + "310150000000001,{K}0,{OPC},,", "line 5: k has 33 characters"},
		{head + "310150000000001,1.12233E+31,{OPC},,", "line 5: k was turned into a number"},
		{head + "310150000000001,{K},11223344556677800000000000000000,,", "line 5: opc was turned into a number"},
		{head + "310150000000001,{K},,,", "line 5: neither op nor opc"},
		{head + "310150000000001,{K},unchanged,,", "line 5: opc has 9 characters"},
		{head + "310150000000001,{K},{OPC},4.47701E+11,", "line 5: MSISDN \"4.47701E+11\" is in scientific"},
		{head + "310150000000001,{K},{OPC},-654,", "line 5: MSISDN \"-654\" must be digits"},
		{head + "310150000000001,{K},{OPC},+44 (0)20 7946 0000,", "line 5: the MSISDN has a (0)"},
		{head + "310150000000001,{K},{OPC},,{OP}", "line 5: the plan, home or anchor looks like a key"},
		{head + "310150000000001,{K},{OPC},,=cmd()", "must begin with a letter or digit"},
		{head + "310150000000001,{K},{OPC},,B\xe1sico", "is not UTF-8"},
		{head + "310150000000001,{K},{OPC},,gold,extra", "line 5: it has 6 cells and the header has 5"},
		{"imsi,k,opc,note\n310150000000001,{K},{OPC},\"open\n310150000000002,{K},{OPC},", "line 2: a quotation mark in column 4 is never closed"},
		{"imsi,k,op,opc\n310150000000001,{K},{OPC},{OP}", "line 2: both op and opc are given, and they disagree"},
		{"MSISDN PIN IMSI KI OPC\n1234 310150000000001 {K} {OPC}", "line 2: it has 4 cells and the header has 5"},
		{"Transport_key: 001\nvar_out: IMSI/KI/OPC\n310150000000001 {K} {OPC}", "line 1: the keys are encrypted"},
		{"IMSI: 310150000000001\nvar_out: IMSI/KI\n310150000000001 {K}", "line 2: the header has no column op or opc"},
		{"#\nue1,xor,310150000000001,{K},opc,{OPC},9001,000000001234,7,dynamic", "line 2: its Auth is not mil"},
		{"ue1,mil.,310150000000001,{K},opc,{OPC}\nue2,mil,310150000000002,{K},opc,{OPC}", "line 1: its Auth is not mil"},
		{"imsi,k,opc,sqn\n310150000000001,{K},{OPC},1.2E+9", "line 2: the SQN must"},
		{"imsi,k,opc,barred\n310150000000001,{K},{OPC},{K}", "line 2: barred is"},
		{"imsi,k,opc,balance_bytes\n310150000000001,{K},{OPC},5.000", "line 2: balance_bytes is"},
		{"[\n" + open5GS + ",\n\n" + open5GS + "]", "line 4: IMSI 310150000000001 is a duplicate of line 2"},
		{"[\n" + open5GS, "the JSON from here on is damaged or cut short"},
		{open5GS + "\n" + open5GS[:60], "the JSON from here on is damaged or cut short"},
		{open5GS + "\n" + `{"imsi": 310150000000002}`, "line 2: a field of this subscriber has the wrong type"},
		{open5GS + "\n" + `{"name": "admin"}`, "line 2: this is no subscriber"},
		{"{\"subscribers\": {\n\"x\": {\"id\": \"IMSI310150000000001\", \"lte\": {}}}}", "line 2: k "},
		{"imsi,k,msisdn\n310150000000001,{K},1", "line 1: the header has no column op or opc"},
		{"imsi,k,ki,opc\n", "line 1: columns 2 and 3 are both ki"},
		{"310150000000001,{K},{OPC}", "found no header"},
		{"PK\x03\x04", "workbook"},
	} {
		_, err := Read(strings.NewReader(withKeys.Replace(c.text)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q gave %v, want %q", c.text, err, c.want)
		} else if model.KeyPattern.MatchString(err.Error()) {
			t.Errorf("%q quotes a key", err)
		}
	}
}

func TestReadingStopsAtManyProblems(t *testing.T) {
	_, err := Read(strings.NewReader("imsi,k,opc\n" + strings.Repeat("x,y,z\n", 10*maxProblems)))
	if err == nil || strings.Count(err.Error(), "\n") != maxProblems {
		t.Fatalf("got %v", err)
	}
}

func FuzzRead(f *testing.F) {
	sample, err := os.ReadFile("testdata/sims.csv")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(sample)
	f.Add([]byte(withKeys.Replace(`[{"imsi": "310150000000001", "msisdn": [], "security": {"k": "{K}", "op": "{OP}", "sqn": {"$numberLong": "1"}}}]`)))
	f.Add([]byte(withKeys.Replace("var_out: IMSI/KI/OPC\n310150000000001 {K} {OPC}\n")))
	f.Add(bytes.ReplaceAll(sample, []byte("\n"), []byte("\r")))
	f.Fuzz(func(t *testing.T, text []byte) {
		file, err := Read(bytes.NewReader(text))
		if err != nil {
			return
		}
		for _, row := range file.Rows {
			if imsi := row.IMSI.String(); len(imsi) < 6 || !isDigits(imsi+row.MSISDN.String()) || row.Labels == nil {
				t.Fatalf("accepted %+v", row)
			}
		}
	})
}

func BenchmarkRead(b *testing.B) {
	const rows = 100_000
	text := []byte("imsi,k,op,msisdn,plan\n")
	for i := range rows {
		text = fmt.Appendf(text, "00101%010d,%s,%s,4477%08d,gold\n", i, k, op, i)
	}
	for b.Loop() {
		if _, err := Read(bytes.NewReader(text)); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.N*rows)/b.Elapsed().Seconds(), "rows/s")
}

func TestAnEndlessRowIsRefusedUnread(t *testing.T) {
	text := strings.NewReader("imsi,k,opc\n" + strings.Repeat(",", 40<<20))
	if _, err := Read(text); err == nil || !strings.Contains(err.Error(), "line 2: the row goes on") || text.Len() < 38<<20 {
		t.Errorf("with %d bytes unread, it ended in %v", text.Len(), err)
	}
}

func TestADuplicateIsFoundWhereverTheOrderEnds(t *testing.T) {
	for _, order := range []string{"122", "121", "1321", "3123", "13242"} {
		text := "imsi,k,opc\n"
		for _, n := range order {
			text += fmt.Sprintf("00101000000000%c,%s,%s\n", n, k, opc)
		}
		last := len(order) - 1
		want := fmt.Sprintf("line %d: IMSI 00101000000000%c is a duplicate of line %d", 2+last, order[last], 2+strings.IndexByte(order, order[last]))
		if _, err := Read(strings.NewReader(text)); err == nil || err.Error() != want {
			t.Errorf("%s: got %v, want %s", order, err, want)
		}
	}
}
