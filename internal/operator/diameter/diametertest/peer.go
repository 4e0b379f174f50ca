// Package diametertest is a CSCF's end of Diameter, for tests. It codes messages with go-diameter, and so shares no code with the server.
package diametertest

import (
	"bufio"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/datatype"
	"github.com/fiorix/go-diameter/v4/diam/dict"
)

// The applications.
const Cx, Rx = 16777216, 16777236

const tgpp = 10415

// AVP is go-diameter's.
type AVP = diam.AVP

// of takes the codes from 500 on for 3GPP's.
func of(code uint32, data datatype.Type) *AVP {
	if code >= 500 {
		return diam.NewAVP(code, avp.Mbit, tgpp, data)
	}
	return diam.NewAVP(code, avp.Mbit, 0, data)
}

// Text returns an AVP of a string type.
func Text(code uint32, s string) *AVP { return of(code, datatype.OctetString(s)) }

// Number returns one of type Unsigned32.
func Number(code, n uint32) *AVP { return of(code, datatype.Unsigned32(n)) }

// Group returns one of type Grouped.
func Group(code uint32, members ...*AVP) *AVP { return of(code, &diam.GroupedAVP{AVP: members}) }

// Message is one that the server has sent. It is empty if none came.
type Message struct{ *diam.Message }

// All returns the values of the AVPs at a path of codes.
func (m Message) All(path ...uint32) (values []string) {
	if m.Message == nil {
		return nil
	}
	for level := m.AVP; ; path = path[1:] {
		var below []*AVP
		for _, a := range level {
			switch {
			case a.Code != path[0]:
			case len(path) == 1:
				value := append(a.Data.Serialize(), make([]byte, 4)...)
				values = append(values, string(value[:a.Data.Len()]))
			default:
				group, _ := diam.DecodeGroupedFromBytes(a.Data.Serialize(), 0, dict.Default) // its caller finds what is missing
				below = append(below, group.AVP...)
			}
		}
		if level = below; len(path) == 1 {
			return values
		}
	}
}

// Text returns the first of those, or nothing.
func (m Message) Text(path ...uint32) string { return append(m.All(path...), "")[0] }

// Number is Text for a number.
func (m Message) Number(path ...uint32) (n int) {
	for _, b := range []byte(m.Text(path...)) {
		n = n<<8 | int(b)
	}
	return n
}

// Result returns the Result-Code, or the Experimental-Result-Code as a negative number.
func (m Message) Result() int {
	return m.Number(avp.ResultCode) - m.Number(avp.ExperimentalResult, avp.ExperimentalResultCode)
}

// Peer is a connection to a server.
type Peer struct {
	// Requests has the server's, other than watchdogs. The test answers them, or not.
	Requests chan Message
	// Ended is closed with the connection.
	Ended chan struct{}

	conn        net.Conn
	host, realm string
	last        atomic.Uint32
	asked       sync.Map // of chan Message, by hop-by-hop identifier
}

// Greet returns a peer, and the answer to its capabilities.
func Greet(conn net.Conn, host, realm string, application uint32) (*Peer, Message) {
	p := &Peer{Requests: make(chan Message, 1024), Ended: make(chan struct{}), conn: conn, host: host, realm: realm}
	go p.read()
	return p, p.Exchange(p.Request(0, diam.CapabilitiesExchange, "",
		Group(avp.VendorSpecificApplicationID, Number(avp.VendorID, tgpp), Number(avp.AuthApplicationID, application))))
}

func (p *Peer) read() {
	defer close(p.Ended)
	for r := bufio.NewReader(p.conn); ; {
		m, err := diam.ReadMessage(r, dict.Default)
		switch {
		case m == nil || err != nil && !errors.Is(err, m.DecodeErr):
			return
		case m.Header.CommandFlags&diam.RequestFlag == 0:
			if answers, awaited := p.asked.LoadAndDelete(m.Header.HopByHopID); awaited {
				answers.(chan Message) <- Message{m}
			}
		case m.Header.CommandCode == diam.DeviceWatchdog:
			p.Answer(Message{m})
		default:
			p.Requests <- Message{m}
		}
	}
}

// Answer answers a request with success.
func (p *Peer) Answer(m Message) { _, _ = m.Message.Answer(diam.Success).WriteTo(p.conn) }

// Request returns a request, coded.
func (p *Peer) Request(application, command uint32, session string, with ...*AVP) []byte {
	id := p.last.Add(1)
	m := diam.NewMessage(command, diam.RequestFlag, application, id, id, dict.Default)
	if session != "" {
		with = append([]*AVP{Text(avp.SessionID, session), Text(avp.DestinationRealm, p.realm)}, with...)
	}
	for _, a := range append(with, Text(avp.OriginHost, p.host), Text(avp.OriginRealm, p.realm)) {
		m.AddAVP(a)
	}
	coded, err := m.Serialize()
	if err != nil {
		panic(err)
	}
	return coded
}

// Exchange sends a request, which the test may have spoiled, and waits for its answer.
func (p *Peer) Exchange(request []byte) Message { return p.ExchangeAfter(nil, request) }

// ExchangeAfter is Exchange with other requests just ahead, whose answers are not awaited.
func (p *Peer) ExchangeAfter(others, request []byte) Message {
	answers := make(chan Message, 1)
	p.asked.Store(uint32(request[12])<<24|uint32(request[13])<<16|uint32(request[14])<<8|uint32(request[15]), answers)
	_, _ = p.conn.Write(slices.Concat(others, request)) // there is then no answer
	select {
	case m := <-answers:
		return m
	case <-p.Ended:
	case <-time.After(20 * time.Second):
	}
	select {
	case m := <-answers:
		return m
	default:
		return Message{}
	}
}

// Ask is Exchange of a Request.
func (p *Peer) Ask(application, command uint32, session string, with ...*AVP) Message {
	return p.Exchange(p.Request(application, command, session, with...))
}
