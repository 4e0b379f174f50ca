package federation

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
)

// Endpoint is where a node's API listens.
type Endpoint struct {
	Host, Port    string
	Loopback, TLS bool
}

// ParseEndpoint reads a node's `api` address. It is plain HTTP only if it is
// on loopback and does not begin with https://.
func ParseEndpoint(api string) (Endpoint, error) {
	rest, asked := strings.CutPrefix(api, "https://")
	host, port, err := net.SplitHostPort(rest)
	if err != nil || host == "" {
		return Endpoint{}, fmt.Errorf("api address %q is not HOST:PORT or https://HOST:PORT", api)
	}
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil || number == 0 {
		return Endpoint{}, fmt.Errorf("api address %q must have a port from 1 to 65535", api)
	}
	addr, err := netip.ParseAddr(host)
	loopback := host == "localhost" || err == nil && addr.IsLoopback()
	return Endpoint{host, port, loopback, asked || !loopback}, nil
}

// Address returns HOST:PORT.
func (e Endpoint) Address() string { return net.JoinHostPort(e.Host, e.Port) }

// URL returns the endpoint's scheme and address.
func (e Endpoint) URL() string {
	if e.TLS {
		return "https://" + e.Address()
	}
	return "http://" + e.Address()
}
