package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

func TestLargeBatchesWaitTheirTurnAndSmallOnesDoNot(t *testing.T) {
	const batches = 3 * importsAtOnce
	f := newFixture(t, "ground-1.0.0")
	var mu sync.Mutex
	begun, full, resume := map[string]bool{}, make(chan struct{}), make(chan struct{})
	f.setBefore(func(_ context.Context, _ session.ShardID, request any) error {
		survey, ok := request.(admin.Survey)
		get := survey.Get
		if !ok || len(get.IMSIs) == 1 {
			return nil
		}
		mu.Lock()
		batch := get.IMSIs[0].String()[:10]
		if !begun[batch] && len(begun) == importsAtOnce-1 {
			close(full)
		}
		begun[batch] = true
		mu.Unlock()
		<-resume
		return nil
	})
	var all sync.WaitGroup
	for batch := range batches {
		var rows []string
		for i := range model.SmallBatch + 1 {
			rows = append(rows, fmt.Sprintf(`{"imsi":"00101%05d%05d","k":%q,"opc":%[3]q}`, batch+1, i, testKey))
		}
		all.Go(func() {
			expect(t, f.do(access.Admin, http.MethodPost, "/v1/subscribers", `{"subscribers":[`+strings.Join(rows, ",")+`]}`), http.StatusOK, "created")
		})
	}
	<-full
	expect(t, f.put("ground-1"), http.StatusOK, "created")
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := f.server.imports.enter(ctx, model.SmallBatch+1)
	if refusal, ok := errors.AsType[huma.StatusError](err); !ok || refusal.GetStatus() != http.StatusTooManyRequests {
		t.Errorf("a batch that finds no place is told %v", err)
	}
	mu.Lock()
	if len(begun) != importsAtOnce {
		t.Errorf("the shards have been asked about %d batches at once", len(begun))
	}
	mu.Unlock()
	close(resume)
	all.Wait()
	if want := batches*(model.SmallBatch+1) + 1; f.copies() != want {
		t.Errorf("the homes hold %d subscribers, not %d", f.copies(), want)
	}
}
