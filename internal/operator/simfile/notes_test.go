package simfile

import (
	"encoding/hex"
	"strings"
	"testing"
)

const firstRow, secondRow = "001010000000001,{K},{OPC}", "001010000000002,{K},{OPC}"

// expectRefusal reads a file, which is sound if no refusal is wanted.
func expectRefusal(t *testing.T, text, want string) {
	t.Helper()
	file, err := Read(strings.NewReader(withKeys.Replace(text)))
	if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("%.200q gave %v, want %q", text, err, want)
	} else if err == nil && hex.EncodeToString(file.Rows[0].OPc[:]) != opc {
		t.Errorf("%.200q gave another OPc", text)
	}
}

func TestALineBetweenRowsMeansWhatItWouldAboveThem(t *testing.T) {
	for line, want := range map[string]string{
		"* Transport_key: 001":       "line 3: the keys are encrypted",
		"# Transport key,TK01,":      "line 3: the keys are encrypted",
		"Transport_key: 001":         "line 3: the keys are encrypted",
		"#imsi,opc,k":                "line 3: this header differs",
		"# imsi,k (encrypted),opc":   "line 3: this header differs",
		"#imsi,k,op":                 "line 3: this header differs",
		"* Transport_key: 000":       "",
		"# IMSI,Ki,OPc":              "",
		"#imsi,k,opc":                "",
		"# the IMSI, K and OPc of 2": "",
	} {
		expectRefusal(t, "imsi,k,opc\n"+firstRow+"\n"+line+"\n"+secondRow+"\n", want)
	}
	far := strings.Repeat("*\n", headBytes)
	expectRefusal(t, "var_out: IMSI/KI/OPC\n001010000000001 {K} {OPC}\n"+far+"* Transport_key:  001\n001010000000002 {K} {OPC}\n", "the keys are encrypted")
}

func TestANoteSaysWhetherKeysAreEncrypted(t *testing.T) {
	for _, note := range []string{"AES-128", "hex, AES128", "128-bit AES key", "decrypted with transport key", "decrypted using the AES-256 transport key", "unwrapped", "after decryption", "no decryption needed", "not encrypted"} {
		expectRefusal(t, "imsi,\"Ki ("+note+")\",opc\n"+firstRow, "")
	}
	for _, note := range []string{
		"AES", "AES-256", "AES-128 encrypted", "AES-128-CBC", "AES128 ECB", "under AES-128", "AES-128 transport key", "not decrypted", "not yet decrypted",
		"to be decrypted with transport key", "decrypt with transport key", "needs decryption", "decrypted and re-encrypted", "before decryption",
		"protected by AES-128", "AES-128 key wrap", "AES-128-CTR", "AES-128-GCM", "secured with AES128", "AES-128 with TK 5",
	} {
		expectRefusal(t, "imsi,Ki ("+note+"),opc\n"+firstRow, "column 2 are encrypted")
	}
}

func TestAnEmptyOPTypeLeavesItToTheColumnsName(t *testing.T) {
	expectRefusal(t, "imsi,k,opc,op_type\n"+firstRow+",\n", "")
	expectRefusal(t, "imsi,k,op,op_type\n001010000000001,{K},{OP},\n", "")
	expectRefusal(t, "imsi,k,op/opc,op_type\n"+firstRow+",\n", "OP_Type must be")
	expectRefusal(t, "auth,imsi,k,op,op_type\nmil,"+firstRow+",\n", "OP_Type must be")
}

func TestThousandsAreNotReadAsTwoCells(t *testing.T) {
	const split = "may be one number"
	for _, c := range []struct{ columns, cells, want string }{
		{"balance_bytes,note", "5,000", split},
		{"balance_bytes,plan", "1,500", split},
		{"balance_bytes,sqn,note", "5,000,000", split},
		{"balance_bytes,note,more", "5,000.00", split},
		{"balance_bytes,note,more", "5,00,000", split},
		{"sqn,balance_bytes", "4,000", split},
		{"balance_bytes,note", "05,000", ""},
		{"balance_bytes,note", "0,100", ""},
		{"balance_bytes,note", "5000,100", ""},
		{"balance_bytes,note", "5,1000", ""},
		{"sqn (hex),note", "20,128", ""},
	} {
		expectRefusal(t, "imsi,k,opc,"+c.columns+"\n"+firstRow+","+c.cells+"\n", c.want)
	}
	expectRefusal(t, strings.ReplaceAll("imsi,k,opc,balance_bytes,note\n"+firstRow+",5,000\n", ",", ";"), "")
}
