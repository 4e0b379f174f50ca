package api

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestAnIdleConnectionGivesWayAndOneInUseDoesNot(t *testing.T) {
	entered, finish := make(chan struct{}), make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/token" {
			defer holdConnection(r.Context())()
			close(entered)
			<-finish
		}
	}))
	(&connections{limit: 3}).bound(server.Config)
	server.Start()
	defer server.Close()
	ask := func(path string) *bufio.Reader {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		must(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		_, err = io.WriteString(conn, "GET "+path+" HTTP/1.1\r\nHost: node\r\n\r\n")
		must(t, err)
		return bufio.NewReader(conn)
	}
	answered := func(conn *bufio.Reader) *bufio.Reader {
		answer, err := http.ReadResponse(conn, nil)
		must(t, err)
		must(t, answer.Body.Close())
		return conn
	}
	inUse := ask("/token")
	<-entered
	oldest := answered(ask("/"))
	for range 5 {
		answered(ask("/"))
	}
	close(finish)
	answered(inUse)
	if _, err := oldest.ReadByte(); err != io.EOF {
		t.Errorf("the oldest idle connection reads %v", err)
	}
}
