package udp

import (
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"
)

// enoughBufferBytes is the least that goes unreported. Many kernels allow a twentieth of it.
const enoughBufferBytes = 4 << 20

// CheckBuffer says so if the kernel has silently granted too little room for what arrives while the process waits for a processor.
func (c *Conn) CheckBuffer() error {
	doubled, err := unix.GetsockoptInt(c.fd, unix.SOL_SOCKET, unix.SO_RCVBUF) // the kernel adds as much again for its own use
	if err != nil || doubled/2 >= enoughBufferBytes {
		return err
	}
	return fmt.Errorf("a socket may hold only %d KiB, so a busy machine can lose frames; run `sysctl -w net.core.rmem_max=%d net.core.wmem_max=%[2]d`, and restart",
		doubled/2>>10, bufferBytes)
}

// CheckBuffers is CheckBuffer for the sockets that this machine's processes will open.
func CheckBuffers() error {
	c, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		return err
	}
	return errors.Join(c.CheckBuffer(), c.Close())
}
