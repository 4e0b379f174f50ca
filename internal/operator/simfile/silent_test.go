package simfile

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"
	"testing"
)

var spacedK = strings.ToUpper(strings.Join(regexp.MustCompile(`.{8}`).FindAllString(k, -1), " "))

func base64K() string {
	raw, _ := hex.DecodeString(k)
	return base64.StdEncoding.EncodeToString(raw)
}

func TestNoRowVanishesAndNoValueIsReadAsAnother(t *testing.T) {
	const one, two = "001010000000001,{K},{OPC}", "001010000000002,{K},{OPC}"
	const kept = "001010000000003,unchanged,unchanged"
	for _, c := range []struct{ text, want string }{
		{"A title\n" + one + "\nimsi,k,opc\n" + two, "line 2: this row is above the header, which is in line 3"},
		{kept + "\nimsi,k,opc\n", "line 1: this row is above the header"},
		{"imsi,k,opc,note\n" + one + ",\"Sea Wolf\n" + kept + ",\n" + kept + ",x\"\n", "line 2: a quotation mark in column 4"},
		{"imsi,k,opc,note\n" + one + ",\"Sea Wolf\n001010000000002," + spacedK + ",,x\"\n", "line 2: a quotation mark in column 4"},
		{"imsi,k,opc\n# box two,\"blue\" cards\n" + kept + "\n", "line 2: a quotation mark in column 2"},
		{"imsi,k,opc,note,plan\n" + one + ",\"Sea Wolf,gold", "line 2: a quotation mark in column 4"},
		{"imsi,k,opc,note\r" + one + ",\n" + two + ",\n", "line 1: several rows run together"},
		{"imsi,k,opc\n" + one + "\r" + two + "\n" + kept, "line 2: several rows run together"},
		{"imsi,k,opc\n#N/A,#N/A,#N/A\n" + one, `line 2: IMSI "#N/A" must be digits`},
		{"imsi,k,OP(c)\n" + one, "the SIM's vendor knows which"},
		{"imsi,Ki (encrypted),opc\n" + one, "column 2 are encrypted"},
		{"imsi,Ki (AES encrypted),opc\n" + one, "column 2 are encrypted"},
		{"imsi,k,OPc (hex; 3DES)\n" + one, "column 3 are encrypted"},
		{"imsi,k,OP/OPc (wrapped),OP_Type\n" + one + ",opc", "column 3 are encrypted"},
		{"imsi,k,opc\n" + one + "\nimsi,k (encrypted),opc\n" + two, "line 3"},
		{"imsi,k,opc,sqn (dec)\n" + one + ",20\nimsi,k,opc,sqn (hex)\n" + two + ",20", "line 3"},
		{"imsi,k,opc,msisdn,barred\n" + one + ",447700900901,true\n" + two + ",4477009", "line 3: the file stops in the middle of this row"},
		{"no,imsi,k,opc\n#1," + one + "\n#2,001010000000002,4.65E+31,4.65E+31\n", "line 3"},
		{"no,imsi,k,opc\n#1," + one + "\n*2,1.01E+12,,\n", "line 3"},
		{"imsi,k,opc,balance_bytes,note\n" + one + ",5,000,\n", "line 2: it has 6 cells"},
		{"imsi,k,opc,balance_bytes (MB)\n" + one + ",500\n", "column 4 must be in bytes"},
		{"Transport_key: 0A\nimsi,k,opc\n" + one, "line 1: the keys are encrypted"},
		{"Transport_key: TK01\nimsi,k,opc\n" + one, "line 1: the keys are encrypted"},
		{"Transport_key:,001\nimsi,k,opc\n" + one, "line 1: the keys are encrypted"},
		{"imsi,k,opc,sqn\n" + one + ",ffffffffffff", "line 2: the SQN is the last there is"},
	} {
		if _, err := Read(strings.NewReader(withKeys.Replace(c.text))); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q gave %v, want %q", c.text, err, c.want)
		}
	}
	const srsRAN = "ue,mil,00101000000000%d,{K},opc,{OPC},8000,20,7,dynamic\n"
	for _, c := range []struct{ text, want string }{
		{"imsi,k,opc\r" + one + "\r" + two + "\r\n", "2 rows"},
		{"imsi,Ki (not encrypted),OPc (hex encoded)\n" + one + "\nimsi,Ki (unencrypted),OPc (decrypted)\n" + two, "2 rows"},
		{"imsi,k,opc,plan\n" + one + "\n" + two + "\n", "2 rows"},
		{"imsi,k,opc,plan\r\n" + one + "\r\n\x1a", "1 rows"},
		{"imsi,k,opc,plan\n" + one + "\n# end", "1 rows"},
		{"Transport key: none\nimsi,k,opc,balance_bytes (bytes)\n" + one + ",500,\n", "1 rows, SQN 0"},
		{fmt.Sprintf(srsRAN+" #"+srsRAN+`"#ue"`+srsRAN[2:], 1, 2, 3), "1 rows, SQN 32"},
		{"imsi,k,opc\r,plan\n" + one + "\r,gold\n", "1 rows, plan gold"},
		{"Batch 0010100000, OP: {OP}\nTransport key: 000\nimsi,k,opc,note\n" + one + ",\"two\nlines\"\n" + two, "2 rows"},
		{fmt.Sprintf(srsRAN+"# box two, \"blue\" cards\n"+srsRAN, 1, 2), "2 rows, SQN 32"},
		{"imsi,k,opc,msisdn\n" + one + ",+31.612.345.00", "1 rows, number 3161234500"},
		{"imsi,security.k,security.opc,security.sqn\n" + one + ",100000000032", "1 rows, SQN 100000000032"},
		{"imsi,k,opc,SQN (hex)\n" + one + ",20", "1 rows, SQN 32"},
		{"imsi,k,opc,plan\n" + kept + ",{OP}", "1 rows, plan " + op},
		{"imsi,k,opc,plan\n" + one + ",{OPC}", "1 rows, plan " + opc},
	} {
		file, err := Read(strings.NewReader(withKeys.Replace(c.text)), opc)
		if err != nil {
			t.Errorf("%q: %v", c.text, err)
			continue
		}
		got, row := fmt.Sprint(len(file.Rows), " rows"), file.Rows[0]
		if row.Plan != "" {
			got += ", plan " + row.Plan
		}
		if row.Opening != nil {
			got += fmt.Sprint(", SQN ", row.Opening.SQN)
		}
		if number := row.MSISDN.String(); number != "" {
			got += ", number " + number
		}
		if got != c.want {
			t.Errorf("%q gave %s, want %s", c.text, got, c.want)
		}
	}
}

func TestAKeyInAnyPlaceIsShownNowhere(t *testing.T) {
	names := strings.Split("imsi,k,opc,msisdn,plan,home,anchor,sqn,barred,balance_bytes,note", ",")
	for _, key := range []string{k, k[1:], "0x" + k, spacedK, base64K()} {
		for place := range 2 * len(names) {
			cells := append(append([]string{}, names...), "001010000000001", op, opc, "", "", "", "", "", "", "", "")
			cells[place] = key
			file, err := Read(strings.NewReader(strings.Join(cells[:len(names)], ",") + "\n" + strings.Join(cells[len(names):], ",")))
			said := fmt.Sprint(err)
			if err == nil {
				said = fmt.Sprint(file.Ignored, *file.Rows[0].Labels)
			}
			if strings.Contains(said, key[3:11]) {
				t.Errorf("a key in cell %d gave %s", place+1, said)
			}
		}
	}
}

func TestOPTypeDecidesWhateverItsColumnIsCalled(t *testing.T) {
	for _, name := range []string{"OP/OPc", "OP", "OPc"} {
		text := `# Kept in the following format: "Name,Auth,IMSI,Key,OP_Type,` + name + `,AMF,SQN,QCI,IP_alloc"
ue1,mil,001010000000001,{K},opc,{OPC},8000,000000001234,7,dynamic
ue2,mil,001010000000002,{K},op,{OP},8000,000000001234,7,dynamic
`
		file, err := Read(strings.NewReader(withKeys.Replace(text)))
		if err != nil || len(file.Rows) != 2 {
			t.Fatalf("under %s: %v", name, err)
		}
		for _, row := range file.Rows {
			if hex.EncodeToString(row.OPc[:]) != opc {
				t.Errorf("under %s, line %d has another OPc", name, row.Line)
			}
		}
	}
}
