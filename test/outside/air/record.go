package main

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"math"
	"os"
	"time"
)

var be = binary.BigEndian

type fields = map[string]any

// record is the files `packets` and `air.jsonl`.
type record struct{ packets, events *bufio.Writer }

func newRecord(dir string) *record {
	return &record{bufio.NewWriterSize(must(os.Create(dir+"/packets")), 1<<20), bufio.NewWriter(must(os.Create(dir + "/air.jsonl")))}
}

func now() float64 { return float64(time.Now().UnixMicro()) / 1e6 }

func (r *record) note(event string, f fields) {
	f["e"], f["t"] = event, now()
	check(json.NewEncoder(r.events).Encode(f))
}

// A sighting says where a packet was seen. That of an IMS session is in lower case.
type sighting byte

const (
	whenSent sighting = 'S' // who is the UE's address
	atGNB    sighting = 'N'
	atPhone  sighting = 'U' // who is the UE's number
	atFarEnd sighting = 'F' // who is the source address
	ofIMS    sighting = 'a' - 'A'
)

// packet writes 24 bytes. id is a flow and a number in it.
func (r *record) packet(where sighting, gnb uint32, size int, who uint32, id []byte, when float64) {
	b := be.AppendUint32(be.AppendUint16([]byte{byte(where), byte(gnb)}, uint16(size)), who)
	must(r.packets.Write(be.AppendUint64(append(b, id[:8]...), math.Float64bits(when))))
}

func (r *record) flush() {
	check(r.packets.Flush())
	check(r.events.Flush())
}
