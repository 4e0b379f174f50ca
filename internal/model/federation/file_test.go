package federation_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"baton/internal/model/federation"
)

const written = `format: 1
mcc: 001
mnc: 026
home_public_key: 1234567890123456789012345678901234567890123456789012345678901234
lease: 60s
orbit:
  start: 2027-01-05T09:00:00Z
  speed: 1.000
cores:
  - id: 1
    name: ground-1
    kind: ground
    pool:
      first: 100.64.0.1
      size: 1_000
    weight: 3
    shards:
      - nodes:
          - address: 10.0.0.1:17000
            api: 10.0.0.1:8000
  - &plane {id: 2, name: plane-1, kind: plane, shards: [nodes: [address: "10.0.0.2:17000"]]}
  - {<<: *plane, id: 3, name: no, shards: [nodes: [address: "10.0.0.3:17000"]]}
`

func TestAFileIsReadAsMeant(t *testing.T) {
	for _, text := range []string{written, "\ufeff---\n" + strings.ReplaceAll(written, "\n", "\r\n") + "---\n"} {
		f, err := federation.Parse("f.yaml", []byte(text))
		if err != nil {
			t.Fatal(err)
		}
		got := fmt.Sprintln(f.MCC, f.MNC, f.Cores[0].Pool.Size, f.Orbit.Start.Format(time.RFC3339), f.Orbit.Speed, f.Cores[2].Name, f.Cores[2].Kind)
		if got != "001 026 1000 2027-01-05T09:00:00Z 1 no plane\n" {
			t.Error(got)
		}
	}
}

func TestWhatCouldBeMisreadIsRefusedWithItsLine(t *testing.T) {
	for _, c := range []struct{ was, is, want string }{
		{"size: 1_000", "size: 1.000", `f.yaml:15: size: "1.000" is not a whole number`},
		{"size: 1_000", "size: 0100", `f.yaml:15: size: "0100" is not a whole number`},
		{"size: 1_000", "size: 4294967296", "f.yaml:15: "},
		{"speed: 1.000", "speed: 010", "f.yaml:8: speed: "},
		{"speed: 1.000", "speed: -1", "f.yaml:7: orbit: speed is -1"},
		{"weight: 3", "weight: -3", `f.yaml:16: core "ground-1": weight -3 must be from 1`},
		{"weight: 3", "wieght: 3", `f.yaml:16: unknown field "wieght"`},
		{"weight: 3", "routes: [0.0.0.0/0]", "f.yaml:16: core \"ground-1\": only a gateway has routes"},
		{"weight: 3", "kind: plane", `f.yaml:16: mapping key "kind" already defined on line 12`},
		{"05T09", "05 09", "f.yaml:7: "},
		{"lease: 60s", "lease: 60", `f.yaml:5: lease: "60" is not a time with a unit`},
		{"lease: 60s", "lease: 1s", "f.yaml:5: lease 1s is below"},
		{"mnc: 026", "mnc: 1", "f.yaml:3: mnc"},
		{":8000", ":99999", "f.yaml:20: core \"ground-1\": api address"},
		{"1:17000", "1:99999", "f.yaml:19: "},
		{"10.0.0.1:17000", "10.0.0.256:17000", "f.yaml:19: node address"},
		{"api: 10.0.0.1:8000", "listen: 0.0.0.0", "f.yaml:20: "},
		{"10.0.0.1:17000", "0.0.0.0:17000", "f.yaml:19: "},
		{"      - nodes:\n", "      - nodes:\n          -\n", "f.yaml:19: an item of nodes is empty"},
		{"cores:\n", "cores: !x y\nrest:\n", "f.yaml:9: the tag !x has no meaning"},
		{"cores:\n", "---\ncores:\n", "f.yaml:10: a second YAML document"},
	} {
		_, err := federation.Parse("f.yaml", []byte(strings.Replace(written, c.was, c.is, 1)))
		if err == nil || !strings.HasPrefix(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %q", c.is, err, c.want)
		}
	}
}
