package roofline

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/base/gcm"
	"baton/internal/base/memory"
	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

const (
	keys        = 25_000 // a footprint that is all in calls
	recordBytes = 90
	runLength   = 40
	// ahead is how many uses before its own a key or a line is asked for.
	ahead = 8
)

// Measure times each cost for about that long. Its datagrams stay on loopback.
func Measure(each, turn time.Duration) (c Costs, err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	t := timer(each)
	if err := c.measureKernel(t, turn); err != nil {
		return c, err
	}
	c.Seal, c.Record, c.Derive, c.Line = measureSeal(t), measureRecord(t), measureDerive(t), measureLine(t)
	return c, nil
}

// timer is how long to repeat something for.
type timer time.Duration

// time returns the thread's processor time for one step, in nanoseconds. It looks at the clock after every so many.
func (t timer) time(many int, step func(i int)) float64 {
	steps, began := 0, threadTime()
	for end := time.Now().Add(time.Duration(t)); steps == 0 || time.Now().Before(end); {
		for range many {
			step(steps)
			steps++
		}
	}
	return float64(threadTime()-began) / float64(steps)
}

func threadTime() int64 {
	var ts unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &ts) // every Linux has that clock
	return ts.Nano()
}

// measureKernel has a socket send to itself. On loopback the sender's thread does all the work of both ends.
func (c *Costs) measureKernel(t timer, turn time.Duration) error {
	socket, err := udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		return err
	}
	c.Turn = t.time(1, func(int) {
		at := mono.Now().Add(turn)
		socket.Read(at, at)
	})
	datagram, missing := make([]byte, udp.MaxPayload), 0
	run := func(length int) float64 {
		return t.time(16, func(int) {
			for range length {
				socket.Send(socket.LocalAddr(), datagram)
			}
			socket.Flush()
			for missing += length; missing > 0 && err == nil; {
				got := len(socket.Read(0, mono.Now().Add(time.Second)))
				missing -= got
				if got == 0 {
					err = errors.New("loopback loses datagrams")
				}
			}
		})
	}
	c.Run = run(1)
	c.Datagram = (run(runLength) - c.Run) / (runLength - 1)
	return errors.Join(err, socket.Close())
}

func measureSeal(t timer) float64 {
	mesh := gcm.New([32]byte{})
	plain, room, nonce := make([]byte, udp.MaxPayload-mesh.Overhead()), make([]byte, 0, udp.MaxPayload), make([]byte, mesh.NonceSize())
	return t.time(256, func(int) { mesh.Seal(room, nonce, plain, nonce) })
}

func measureRecord(t timer) float64 {
	ciphers := make([]radio.PacketCipher, keys)
	for _, i := range rand.Perm(keys) {
		var key session.Key
		binary.BigEndian.PutUint32(key[:], uint32(i))
		ciphers[i] = radio.NewCipher(key).Packets
	}
	plain, room, nonce, header := make([]byte, recordBytes), make([]byte, 0, 2*recordBytes), make([]byte, 12), make([]byte, 32)
	return t.time(1024, func(i int) {
		radio.PrefetchCipher(ciphers[(i+ahead)%keys])
		ciphers[i%keys].Seal(room, nonce, plain, header)
	})
}

// measureDerive times the four blocks of an HMAC under a new key. A hash of one block's worth of input and its padding has two.
func measureDerive(t timer) float64 {
	var block [sha256.BlockSize]byte
	return t.time(256, func(int) {
		for range 2 {
			sum := sha256.Sum256(block[:])
			copy(block[:], sum[:])
		}
	})
}

// measureLine visits lines that no cache holds, in an order that the processor cannot foresee.
func measureLine(t timer) float64 {
	const count, stride = 1 << 20, 0x9e3779b1
	lines := make([][64]byte, count)
	for i := range lines {
		lines[i][0] = 1
	}
	return t.time(4096, func(i int) {
		memory.PrefetchAll(&lines[uint32(i+4*ahead)*stride%count])
		lines[uint32(i)*stride%count][0]++
	})
}
