package charging

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sys/unix"
)

// libpqSetting is a connection setting of PostgreSQL's own client that pgx lacks. pgx would ignore its environment variable,
// and send its key to the server, which refuses that. So each is obeyed here, or refused by name.
type libpqSetting struct {
	key, variable string
	obey          func(c *connection, value string) error
}

// connection is what those settings act on.
type connection struct {
	*pgconn.Config
	dialer net.Dialer
}

var libpqSettings = []libpqSetting{
	{"requiressl", "PGREQUIRESSL", requireTLS},
	{"ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION", tlsVersion(func(c *tls.Config, v uint16) { c.MinVersion = v })},
	{"ssl_max_protocol_version", "PGSSLMAXPROTOCOLVERSION", tlsVersion(func(c *tls.Config, v uint16) { c.MaxVersion = v })},
	{"keepalives", "", number(keepAlive)},
	{"keepalives_idle", "", number(func(d *net.Dialer, s int) { d.KeepAliveConfig.Idle = time.Duration(s) * time.Second })},
	{"keepalives_interval", "", number(func(d *net.Dialer, s int) { d.KeepAliveConfig.Interval = time.Duration(s) * time.Second })},
	{"keepalives_count", "", number(func(d *net.Dialer, n int) { d.KeepAliveConfig.Count = n })},
	{"tcp_user_timeout", "", number(userTimeout)},
	{"fallback_application_name", "", fallbackName},
	{"gssencmode", "PGGSSENCMODE", only("disable", "prefer")},
	{"gssdelegation", "PGGSSDELEGATION", only("0")},
	{"sslcompression", "PGSSLCOMPRESSION", only("0")},
	{"load_balance_hosts", "PGLOADBALANCEHOSTS", only("disable")},
	{"sslcrl", "PGSSLCRL", only()},
	{"sslcrldir", "PGSSLCRLDIR", only()},
	{"requirepeer", "PGREQUIREPEER", only()},
	{"hostaddr", "PGHOSTADDR", only()},
}

// obeyLibpq applies those settings, from the URL or else from the environment.
func obeyLibpq(config *pgconn.Config) error {
	c := &connection{config, net.Dialer{Timeout: config.ConnectTimeout, KeepAliveConfig: net.KeepAliveConfig{Enable: true}}}
	for _, s := range libpqSettings {
		name := s.key
		value, inURL := c.RuntimeParams[s.key]
		if !inURL {
			name, value = s.variable, os.Getenv(s.variable)
		}
		delete(c.RuntimeParams, s.key)
		if value == "" {
			continue
		}
		if err := s.obey(c, value); err != nil {
			return fmt.Errorf("%s=%s: %w", name, value, err)
		}
	}
	c.DialFunc = c.dialer.DialContext
	return c.obeyDefaultCRL()
}

// only accepts the values that ask for what pgx does anyway.
func only(values ...string) func(*connection, string) error {
	return func(_ *connection, value string) error {
		if !slices.Contains(values, value) {
			return errors.New("`billing load` cannot obey that; unset it for this command")
		}
		return nil
	}
}

// attempts returns the ways to connect, in the order in which they are tried.
func (c *connection) attempts() []*pgconn.FallbackConfig {
	return append([]*pgconn.FallbackConfig{{Host: c.Host, Port: c.Port, TLSConfig: c.TLSConfig}}, c.Fallbacks...)
}

func requireTLS(c *connection, value string) error {
	if value[0] != '1' {
		return nil
	}
	safe := slices.DeleteFunc(c.attempts(), func(a *pgconn.FallbackConfig) bool {
		network, _ := pgconn.NetworkAddress(a.Host, a.Port)
		return a.TLSConfig == nil && network != "unix"
	})
	if len(safe) == 0 {
		return errors.New("sslmode=disable contradicts that")
	}
	for _, a := range safe {
		if config := a.TLSConfig; config != nil && config.RootCAs != nil && config.VerifyPeerCertificate == nil {
			config.VerifyPeerCertificate = chainVerifier(config.RootCAs)
		}
	}
	c.Host, c.Port, c.TLSConfig, c.Fallbacks = safe[0].Host, safe[0].Port, safe[0].TLSConfig, safe[1:]
	return nil
}

// chainVerifier returns the check that sslmode=require makes if there are roots.
func chainVerifier(roots *x509.CertPool) func([][]byte, [][]*x509.Certificate) error {
	return func(sent [][]byte, _ [][]*x509.Certificate) error {
		chain, err := x509.ParseCertificates(slices.Concat(sent...))
		if err == nil {
			_, err = chain[0].Verify(optionsFor(chain, roots))
		}
		return err
	}
}

func optionsFor(sent []*x509.Certificate, roots *x509.CertPool) x509.VerifyOptions {
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool()}
	for _, certificate := range sent[1:] {
		options.Intermediates.AddCert(certificate)
	}
	return options
}

func tlsVersion(set func(*tls.Config, uint16)) func(*connection, string) error {
	versions := map[string]uint16{"TLSv1": tls.VersionTLS10, "TLSv1.1": tls.VersionTLS11, "TLSv1.2": tls.VersionTLS12, "TLSv1.3": tls.VersionTLS13}
	return func(c *connection, value string) error {
		if versions[value] == 0 {
			return errors.New("that is not TLSv1, TLSv1.1, TLSv1.2 or TLSv1.3")
		}
		for _, a := range c.attempts() {
			if a.TLSConfig != nil {
				set(a.TLSConfig, versions[value])
			}
		}
		return nil
	}
}

func number(set func(*net.Dialer, int)) func(*connection, string) error {
	return func(c *connection, value string) error {
		n, err := strconv.ParseUint(value, 10, 31)
		if err != nil {
			return errors.New("that is no whole number")
		}
		set(&c.dialer, int(n))
		return nil
	}
}

func keepAlive(d *net.Dialer, on int) {
	if on == 0 {
		d.KeepAliveConfig.Enable, d.KeepAlive = false, -1
	}
}

func userTimeout(d *net.Dialer, ms int) {
	d.Control = func(network, _ string, socket syscall.RawConn) error {
		if network == "unix" {
			return nil
		}
		var refusal error
		err := socket.Control(func(fd uintptr) { refusal = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, ms) })
		return errors.Join(err, refusal)
	}
}

func fallbackName(c *connection, name string) error {
	if c.RuntimeParams["application_name"] == "" {
		c.RuntimeParams["application_name"] = name
	}
	return nil
}
