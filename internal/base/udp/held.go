package udp

import "net/netip"

// Held is a Sender that keeps any number of datagrams, for a loop that may send none before its turn ends. The zero Held is empty.
type Held struct {
	data  []byte
	parts []heldPart
}

type heldPart struct {
	to  netip.AddrPort
	end int
}

// Send implements Sender.
func (h *Held) Send(to netip.AddrPort, data []byte) {
	h.data = append(h.data, data...)
	h.parts = append(h.parts, heldPart{to, len(h.data)})
}

// FillsABatch reports whether a Conn might flush by itself if it were given them all.
func (h *Held) FillsABatch() bool { return len(h.parts) > sendMessages || len(h.data) > sendBytes }

// SendTo passes them on in order, and forgets them.
func (h *Held) SendTo(s Sender) {
	start := 0
	for _, p := range h.parts {
		s.Send(p.to, h.data[start:p.end])
		start = p.end
	}
	h.data, h.parts = h.data[:0], h.parts[:0]
}
