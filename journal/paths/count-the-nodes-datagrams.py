#!/usr/bin/env python3
"""Changes a checkout so that each process logs its turns, sends and datagrams by kind, once a second. Undo it with git."""
import os
os.makedirs('internal/base/dbg', exist_ok=True)
open('internal/base/dbg/dbg.go', 'w').write('''package dbg

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"
)

var mu sync.Mutex
var n = map[string]int{}

func Add(k string, v int) { mu.Lock(); n[k] += v; mu.Unlock() }

func init() {
	go func() {
		for {
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
			mu.Lock()
			s := fmt.Sprint("DBG ", time.Now().Unix())
			for _, k := range slices.Sorted(maps.Keys(n)) {
				s += fmt.Sprintf(" %s=%d", k, n[k])
			}
			any := len(n) > 0
			clear(n)
			mu.Unlock()
			if any {
				fmt.Fprintln(os.Stderr, s)
			}
		}
	}()
}
''')
def sub(p,a,b):
    p='internal/'+p; s=open(p).read(); assert a in s,(p,a); s=s.replace(a,b,1)
    if 'base/dbg' not in s: s=s.replace('import (','import (\n\t"baton/internal/base/dbg"',1)
    open(p,'w').write(s)
sub('base/udp/send.go','	c.testPaths()\n','	c.testPaths()\n	dbg.Add("sends", t.count)\n	dbg.Add("sendcalls", min(t.count,1))\n')
sub('base/udp/send.go','	r := &t.runs[t.count]\n','	dbg.Add([4]string{"run.none","run.voice","run.sig","run.ctl"}[mark>>6],1)\n	r := &t.runs[t.count]\n')
sub('base/udp/send.go','	t.bytes += len(data)\n','	t.bytes += len(data)\n	if data[0]&ProtocolMask == ProtocolRadio { dbg.Add("d.radio",1); dbg.Add("radiobytes",len(data)) }\n')
sub('base/udp/wait.go','	timeout = min(timeout, time.Hour)\n','	timeout = min(timeout, time.Hour)\n	if fds == nil { dbg.Add("sleeps",1) } else { dbg.Add("polls",1) }\n')
sub('base/udp/receive.go','	if errno != 0 {\n','	dbg.Add("recvcalls",1)\n	if errno != 0 {\n	dbg.Add("recvempty",1)\n')
sub('node/driver/packets.go','	began := l.now\n','	began := l.now\n	dbg.Add("turns",1)\n')
sub('node/driver/control.go','	c.signals.refill()\n','	c.signals.refill()\n	dbg.Add("ctlturns",1)\n')
sub('network/mesh/courier.go','		c.post(target, sealed)\n','		c.post(target, sealed)\n		dbg.Add("d.relay"+[4]string{"none","voice","sig","ctl"}[udp.MarkOf(sealed)>>6],1)\n')
sub('network/mesh/bundle.go','	if traced {\n','''	k := "d.report"
	switch {
	case b.frames > 0 && b.mark != udp.MarkVoice: k = "d.data"
	case b.frames > 0 && b.full: k = "d.voicefull"
	case b.frames > 0: k = "d.voicepart"
	case b.segments && b.mark == udp.MarkNone: k = "d.bulk"
	case b.segments: k = "d.urgent"
	case !bare: k = "d.ack"
	case flags&flagPing != 0: k = "d.ping"
	}
	if len(r.via) > 0 { k += "V" }
	dbg.Add(k, 1)
	dbg.Add("frames", b.frames)
	if traced {
''')
sub('network/mesh/bundle.go','	m.courier.send(p.id, p.table.primary.via, sealed)\n','	dbg.Add("d.twice",2)\n	m.courier.send(p.id, p.table.primary.via, sealed)\n')
sub('node/driver/packets.go','	l.askForFences(m.node)\n','	l.askForFences(m.node)\n	dbg.Add("msg."+strconv.Itoa(int(m.message[0])),1)\n')
sub('node/driver/packets.go','import (','import (\n"strconv"')
sub('network/mesh/salvage.go','	m.courier.send(p.id, t.primary.via, sealed)\n','	dbg.Add("d.datakept",1)\n	m.courier.send(p.id, t.primary.via, sealed)\n')
sub('dataplane/leg/links.go','	rank := triage.RankOf(&f.Packet, f.Leg)\n','	rank := triage.RankOf(&f.Packet, f.Leg)\n	dbg.Add("f."+string(rune(48+f.Kind))+map[bool]string{true:"note"}[f.Packet.Note()], 1)\n')
