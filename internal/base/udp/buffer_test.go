package udp

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAShortBufferIsReported(t *testing.T) {
	c := listen(t, "127.0.0.1:0")
	if err := unix.SetsockoptInt(c.fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 208<<10); err != nil {
		t.Fatal(err)
	}
	if err := c.CheckBuffer(); err == nil || !strings.Contains(err.Error(), "only 208 KiB") {
		t.Errorf("got %v", err)
	}
	if unix.SetsockoptInt(c.fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, enoughBufferBytes) != nil {
		t.Skip("only root can pass the machine's limit")
	}
	if err := c.CheckBuffer(); err != nil {
		t.Error(err)
	}
}
