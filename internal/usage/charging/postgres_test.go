package charging

import (
	"cmp"
	"context"
	"net"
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
