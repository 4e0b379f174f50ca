package charging

import (
	"cmp"
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestAServerThatFallsSilentIsGivenUp(t *testing.T) {
	defer func(was time.Duration) { transactionLimit = was }(transactionLimit)
	transactionLimit = 600 * time.Millisecond
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go func() { // it lets one client in, and says no more
		conn, err := listener.Accept()
		if listener.Close() != nil || err != nil {
			return
		}
		server := pgproto3.NewBackend(conn, conn)
		_, err = server.ReceiveStartupMessage()
		server.Send(&pgproto3.AuthenticationOk{})
		server.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		var got pgproto3.FrontendMessage
		for err = cmp.Or(err, server.Flush()); err == nil; got, err = server.Receive() {
			if _, leaves := got.(*pgproto3.Terminate); leaves {
				break
			}
		}
		_ = conn.Close()
	}()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	p, err := OpenPostgres(ctx, "postgres://billing@"+listener.Addr().String()+"/billing?sslmode=disable", Consumer{})
	must(t, err)
	defer func() { must(t, p.Close()) }()
	if _, err := p.Deliver(ctx, newLedger(t, 0)); err == nil || ctx.Err() != nil {
		t.Errorf("it ended in %v", err)
	}
}

// Bug 422.
func TestLibpqsSettingsAreObeyedOrRefusedByName(t *testing.T) {
	for _, c := range []struct{ variable, query, refusal string }{
		{"PGGSSENCMODE=require", "", "PGGSSENCMODE=require"},
		{"PGGSSENCMODE=require", "gssencmode=prefer", ""},
		{"PGSSLCRL=revoked.pem", "", "PGSSLCRL"},
		{"PGREQUIRESSL=1", "sslmode=disable", "contradicts"},
		{"PGREQUIRESSL=0", "requirepeer=postgres", "requirepeer"},
		{"PGREQUIRESSL=0", "keepalives_idle=soon", "keepalives_idle"},
	} {
		t.Run(c.variable+" "+c.query, func(t *testing.T) {
			name, value, _ := strings.Cut(c.variable, "=")
			t.Setenv(name, value)
			p, err := OpenPostgres(t.Context(), "postgres://billing@127.0.0.1/billing?"+c.query, Consumer{})
			if err == nil {
				must(t, p.Close())
			}
			if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
				t.Errorf("it says %v", err)
			}
		})
	}
}

// Bug 422. The server offers no TLS.
func TestNothingIsSentInClearIfTLSIsRequired(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer func() { must(t, listener.Close()) }()
	inClear := make(chan map[string]string, 8)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			first, _ := pgproto3.NewBackend(conn, conn).ReceiveStartupMessage()
			if startup, ok := first.(*pgproto3.StartupMessage); ok {
				inClear <- startup.Parameters
			}
			_, _ = conn.Write([]byte("N"))
			_ = conn.Close()
		}
	}()
	for required, want := range map[string]int{"1": 0, "0": 1} {
		t.Setenv("PGREQUIRESSL", required)
		p, err := OpenPostgres(t.Context(), "postgres://billing@"+listener.Addr().String()+"/billing?keepalives=1&keepalives_idle=5&tcp_user_timeout=900", Consumer{})
		must(t, err)
		_, err = p.Deliver(t.Context(), newLedger(t, 0))
		must(t, p.Close())
		if len(inClear) != want {
			t.Fatalf("with PGREQUIRESSL=%s, %d connections are in clear: %v", required, len(inClear), err)
		}
		if want > 0 && (<-inClear)["keepalives"] != "" {
			t.Error("the server is sent a setting of the client's")
		}
	}
}
