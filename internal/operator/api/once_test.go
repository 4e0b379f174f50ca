package api

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// forgetful is a shard that has carried out nine operations, and is in doubt about every change.
type forgetful struct {
	Node
	got admin.Once
}

func (f *forgetful) Call(_ context.Context, _ session.ShardID, request any) (any, error) {
	if _, counts := request.(admin.CountOperations); counts {
		return admin.OperationCount{Count: 9, UnixMs: 1000}, nil
	}
	f.got, _ = request.(admin.Once)
	return admin.InDoubt{}, nil
}

func TestAChangeBearsItsShardsCountAndItsClientsKey(t *testing.T) {
	shard := &forgetful{}
	keyOf := func(token, name string, body int64) string {
		ctx, err := withRepeat(t.Context(), token, http.Header{model.RepeatHeader: {name}})
		must(t, err)
		_, err = newOnceOnly(shard).Call(forBody(ctx, &model.Changes{{PaidAt: body}}), 1, admin.Drain{})
		if !errors.Is(err, admin.ErrUnavailable) || shard.got.After != 9 {
			t.Fatalf("%+v ended in %v", shard.got, err)
		}
		return shard.got.Key
	}
	key := keyOf("desk", "a", 0)
	if key != keyOf("desk", "a", 0) || keyOf("desk", "", 0) != "" {
		t.Error("a key does not follow the request's name")
	}
	if key == keyOf("other desk", "a", 0) || key == keyOf("desk", "b", 0) || key == keyOf("desk", "a", 1) {
		t.Error("two requests have one key")
	}
}

func TestAClientsRepeatBearsTheAgeOfItsFirstAttempt(t *testing.T) {
	shard := &forgetful{}
	ctx, err := withRepeat(t.Context(), "desk", http.Header{model.RepeatHeader: {"a"}, model.AgeHeader: {"60000"}})
	must(t, err)
	_, err = newOnceOnly(shard).Call(ctx, 1, admin.Drain{})
	if shard.got.Age < time.Minute+callLimit || shard.got.Age > admin.KeyLifetime {
		t.Errorf("%+v ended in %v", shard.got, err)
	}
	_, err = withRepeat(t.Context(), "desk", http.Header{model.RepeatHeader: {"a"}, model.AgeHeader: {"-1"}})
	if err == nil {
		t.Error("an age of -1 is taken")
	}
}
