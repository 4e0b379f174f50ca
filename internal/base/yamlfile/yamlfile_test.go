package yamlfile

import (
	"fmt"
	"net/netip"
	"runtime"
	"strings"
	"testing"
	"time"
)

type sample struct {
	Name  string        `yaml:"name"`
	Size  uint32        `yaml:"size"`
	Wait  time.Duration `yaml:"wait"`
	Start time.Time     `yaml:"start"`
	Parts []sample      `yaml:"parts"`
}

func accept() error { return nil }

func TestAHugeFileGetsAShortRefusalForLittleMemory(t *testing.T) {
	var keys, laughs strings.Builder
	for i := range 100_000 {
		fmt.Fprintf(&keys, "k%d: 1\n", i)
	}
	laughs.WriteString("a0: &a0 [x, x, x, x, x, x, x, x, x, x]\n")
	for i := range 9 {
		fmt.Fprintf(&laughs, "a%d: &a%[1]d [%s]\n", i+1, strings.Repeat(fmt.Sprintf("*a%d, ", i), 10))
	}
	for text, want := range map[string]string{
		"parts: " + strings.Repeat("[", 200_000): "depth",
		strings.Repeat("- ", 100_000):            "depth",
		keys.String():                            "more than 1000 keys",
		laughs.String():                          "more than 500000 values",
		"parts: &a [*a]":                         "nested more than 32 deep",
		"start: " + strings.Repeat("9", 1<<20):   "parsing time",
		strings.Repeat("#", MaxBytes+1):          "larger than 2 MiB",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := Decode("f", []byte(text), new(sample), accept)
		runtime.ReadMemStats(&after)
		if err == nil || !strings.Contains(err.Error(), want) || len(err.Error()) > 600 {
			t.Errorf("%.20q: got %.700v, want %q", text, err, want)
		}
		if used := after.TotalAlloc - before.TotalAlloc; used > 256<<20 {
			t.Errorf("%.20q took %d MiB", text, used>>20)
		}
	}
}

func TestARefusalNamesItsCause(t *testing.T) {
	type settings struct {
		Hosts []netip.Addr   `yaml:"hosts"`
		At    netip.AddrPort `yaml:"at"`
		Range *netip.Prefix  `yaml:"range"`
		On    bool           `yaml:"enabled"`
		Angle float64        `yaml:"angle"`
	}
	for text, want := range map[string]string{
		"hosts: [192.0.2.1]\nat: 192.0.2.1:5\nrange: 10.0.0.0/8\nenabled: yes": "",

		"hosts: [pcscf.example.org]":    `f:1: an item of hosts: "pcscf.example.org" is not an IP address alone`,
		"enabled: true\nat: 192.0.2.1":  `f:2: at: "192.0.2.1" is not an IP address and a port`,
		`angle: "25"`:                   "",
		`angle: "12.5"`:                 "",
		`angle: "025"`:                  `f:1: angle: "025" is not a number`,
		"angle: 12,5":                   `f:1: angle: "12,5" is not a number`,
		`angle: ""`:                     `f:1: angle: "" is not a number`,
		"range: 10.0.0.0":               `f:1: range: "10.0.0.0" is not a prefix`,
		"range: [10.0.0.0/8]":           "f:1: range must be a single value",
		`enabled: "true"`:               "f:1: enabled must be true or false",
		"hosts:\n\t- 192.0.2.1":         "f:2: this line is indented with a tab",
		"```yaml\nenabled: true\n```":   "f:1: this line is a Markdown fence",
		"enabled:\u00a0true\nhosts: []": "f:1: this line has a no-break space",
	} {
		if err := Decode("f", []byte(text), new(settings), accept); (err == nil) != (want == "") || err != nil && !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q gives %v, and should give %q", text, err, want)
		}
	}
}

func FuzzAnyNameSurvivesSaving(f *testing.F) {
	for _, name := range []string{"? x", "!x y", "026", "null", "~", "- a", "a: b", " #", "2027-01-05", "<<", "*a", "1e3", "", "\n\t"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		name = strings.ToValidUTF8(name, "")
		text, err := Encode(sample{Name: name})
		if err != nil {
			t.Fatal(err)
		}
		var back sample
		if err := Decode("f", text, &back, accept); err != nil || back.Name != name {
			t.Errorf("%q came back as %q, %v", name, back.Name, err)
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add("parts: !x y")
	f.Add("parts: !!seq y")
	f.Add("{name: &n a, size: 0x10, wait: 0, start: 2027-01-05, parts: [&p {name: *n}, {<<: [*p], size: !!int 1}]}")
	f.Fuzz(func(t *testing.T, text string) {
		if err := Decode("f", []byte(text), new(sample), accept); err != nil && !strings.HasPrefix(err.Error(), "f:") {
			t.Errorf("the error names no file and line: %v", err)
		}
	})
}
