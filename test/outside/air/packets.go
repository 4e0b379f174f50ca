package main

import (
	"bytes"
	"hash/crc32"
	"net"
	"net/netip"
	"os"
	"time"

	"baton/internal/verify/nr"
)

const (
	port      = 23200
	udpData   = 28 // where a UDP packet's payload begins
	gtpHeader = 16
	voiceTOS  = 184
)

// marked is IP_TOS as a control message, on a 64-bit little-endian machine.
var marked = []byte{20, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, voiceTOS, 0, 0, 0, 0, 0, 0, 0}

type packetPath struct {
	far, centre       *net.UDPConn
	diallers          [2]*os.File
	sent, heard, runs map[int]int // by flow
	byIMSAddress      map[netip.Addr]int
}

func numberOf(a netip.Addr) uint32 { return be.Uint32(a.Unmap().AsSlice()) }

func isIMS(packet []byte) bool { return packet[16] == 10 && packet[17]&0xc0 == 64 }

// imsID names an IMS packet by its destination and its payload.
func imsID(p []byte) []byte {
	return be.AppendUint32(bytes.Clone(p[16:20]), crc32.ChecksumIEEE(p[20:]))
}

func (a *air) openFarEnds() {
	socket := func(fd uintptr) *net.UDPConn {
		conn, _ := must(net.FileConn(os.NewFile(fd, "far end"))).(*net.UDPConn)
		go a.readFarEnd(conn)
		return conn
	}
	a.packetPath = packetPath{socket(3), socket(4), [2]*os.File{os.NewFile(5, "even"), os.NewFile(6, "odd")}, map[int]int{}, map[int]int{}, map[int]int{}, map[netip.Addr]int{}}
	for _, tun := range a.diallers {
		go a.readDialler(tun)
	}
}

func (a *air) readFarEnd(conn *net.UDPConn) {
	for b := make([]byte, 2048); ; {
		if n, from, err := conn.ReadFromUDPAddrPort(b); err == nil && n >= 8 {
			id, when := [8]byte(b), now()
			a.loop.Post(func() {
				a.heard[int(be.Uint32(id[:]))]++
				a.packet(atFarEnd, 0, n+udpData, numberOf(from.Addr()), id[:], when)
			})
		}
	}
}

func (a *air) readDialler(tun *os.File) {
	for b := make([]byte, 2048); ; {
		if n := must(tun.Read(b)); n >= udpData && b[0] == 0x45 && b[9] == 17 {
			p := bytes.Clone(b[:n])
			a.loop.Post(func() { a.fromDialler(p) })
		}
	}
}

func (a *air) fromDialler(p []byte) {
	from := netip.AddrFrom4([4]byte(p[12:]))
	if number, known := a.byIMSAddress[from]; known && a.ues[number].IMS.Address == from {
		u := a.ues[number]
		a.packet(whenSent+ofIMS, u.Cell().ID, len(p), numberOf(from), imsID(p), now())
		u.SendOn(&u.IMS, p)
	}
}

func (a *air) readN3(g *nr.GNB, n3 *net.UDPConn) {
	for buffer := make([]byte, 2048); ; {
		n, from, err := n3.ReadFromUDPAddrPort(buffer)
		if err != nil {
			continue
		}
		b := bytes.Clone(buffer[:n])
		a.loop.Post(func() {
			if n >= gtpHeader+udpData+8 && b[1] == 255 {
				if p := b[gtpHeader:]; isIMS(p) {
					a.packet(atGNB+ofIMS, g.ID, len(p), be.Uint32(p[12:]), imsID(p), now())
				} else {
					a.packet(atGNB, g.ID, len(p), be.Uint32(p[12:]), p[udpData:], now())
				}
			}
			g.N3(from.Addr(), b)
		})
	}
}

func (a *air) atUE(number int, p []byte) {
	switch gnb := a.ues[number].Cell().ID; {
	case isIMS(p):
		a.packet(atPhone+ofIMS, gnb, len(p), be.Uint32(p[12:]), imsID(p), now())
		_, _ = a.diallers[number%2].Write(p) // its address may be gone
	case len(p) >= udpData+8 && p[9] == 17:
		a.heard[int(be.Uint32(p[udpData:]))]++
		a.packet(atPhone, gnb, len(p), uint32(number), p[udpData:], now())
	}
}

func udpPacket(from, to netip.Addr, c command, number int) []byte {
	b := make([]byte, c.Size)
	b[0], b[8], b[9] = 0x45, 64, 17
	if c.Voice {
		b[1] = voiceTOS
	}
	be.PutUint16(b[2:], uint16(c.Size))
	copy(b[12:], from.AsSlice())
	copy(b[16:], to.AsSlice())
	sum := 0
	for i := 0; i < 20; i += 2 {
		sum += int(be.Uint16(b[i:]))
	}
	sum = sum&0xffff + sum>>16
	be.PutUint16(b[10:], ^uint16(sum+sum>>16))
	be.PutUint16(b[20:], port)
	be.PutUint16(b[22:], port)
	be.PutUint16(b[24:], uint16(c.Size-20))
	be.PutUint32(b[udpData:], uint32(c.Flow))
	be.PutUint32(b[udpData+4:], uint32(number))
	return b
}

// play sends Count packets, or with -1 until further notice, in place of whatever that flow had yet to send.
func (a *air) play(c command, u *nr.UE) {
	a.runs[c.Flow]++
	run, due := a.runs[c.Flow], time.Now()
	var next func()
	next = func() {
		if a.runs[c.Flow] != run || c.Count == 0 {
			return
		}
		c.Count--
		a.send(c, u)
		if due = due.Add(time.Duration(c.Ms) * time.Millisecond); time.Since(due) > 100*time.Millisecond {
			due = time.Now()
		}
		a.loop.After(time.Until(due), next)
	}
	next()
}

func (a *air) send(c command, u *nr.UE) {
	far := a.far
	if c.Centre {
		far = a.centre
	}
	to := netip.MustParseAddrPort(far.LocalAddr().String()).Addr()
	if c.Peer >= 0 {
		to = a.ues[c.Peer].Address
	}
	if !u.Address.IsValid() || !to.IsValid() {
		return
	}
	p := udpPacket(u.Address, to, c, a.sent[c.Flow])
	a.sent[c.Flow]++
	a.packet(whenSent, u.Cell().ID, c.Size, numberOf(u.Address), p[udpData:], now())
	if c.Op == "up" {
		u.Send(p)
		return
	}
	var tos []byte
	if c.Voice {
		tos = marked
	}
	_, _, _ = far.WriteMsgUDPAddrPort(p[udpData:], tos, netip.AddrPortFrom(u.Address, port)) // there may be no route
}
