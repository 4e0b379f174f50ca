// Guest runs on a kernel that has SCTP. It sends back all that it gets, first on an association that it makes, and then on one that it accepts.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/netip"

	"baton/internal/edge/sctp"
)

func main() {
	own, host := netip.MustParseAddrPort("198.51.100.2:38412"), netip.MustParseAddrPort("198.51.100.1:38412")
	l, err := sctp.Listen(sctp.Address{AddrPort: own}, func(a netip.Addr) bool { return a == host.Addr() }, nil)
	if err != nil {
		log.Fatal(err)
	}
	made, err := sctp.Dial(context.Background(), own.Addr(), sctp.Address{AddrPort: host})
	if err != nil {
		log.Fatal(err)
	}
	if err := echo(made); !errors.Is(err, sctp.ErrAborted) {
		log.Fatal(err)
	}
	accepted, err := l.Accept()
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s ended with: %v\n", l.Transport(), echo(accepted))
}

// echo aborts the association if a message asks it to.
func echo(a sctp.Association) error {
	defer a.Abort()
	for {
		m, err := a.Read()
		if err != nil || string(m.Data) == "abort" {
			return err
		}
		if err := a.Write(m); err != nil {
			return err
		}
	}
}
