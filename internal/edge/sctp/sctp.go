// Package sctp carries the packets of package assoc, in IP or in UDP (RFC 6951). It never uses the kernel's SCTP, which cannot
// hand an association to another process, and it keeps a kernel that has SCTP from answering in its place.
//
//	link.go     reading and sending
//	sockets.go  what a Link is made of
//	dial.go     a gNB's end, for the lab and the tests
package sctp

import (
	"net/netip"

	"baton/internal/edge/sctp/assoc"
)

// Why an association has ended. One that the peer shut down in order ends with io.EOF, and one ended here with net.ErrClosed.
var (
	ErrAborted = assoc.ErrAborted
	ErrSilent  = assoc.ErrSilent
)

// Message is one SCTP user message.
type Message = assoc.Message

// Address is an SCTP endpoint. If UDPPort is not zero, its packets travel in UDP, to that port of the same IP address.
type Address struct {
	netip.AddrPort
	UDPPort uint16
}
