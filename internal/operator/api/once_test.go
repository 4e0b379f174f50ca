package api

import (
	"context"
	"errors"
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// forgetful is a shard that has carried out nine operations, and is in doubt about every change.
type forgetful struct {
	Node
	got admin.Once
}

func (f *forgetful) Call(_ context.Context, _ session.ShardID, request any) (any, error) {
	if request == (admin.CountOperations{}) {
		return admin.OperationCount{Count: 9}, nil
	}
	f.got, _ = request.(admin.Once)
	return admin.InDoubt{}, nil
}

func TestAChangeBearsItsShardsCountAndItsClientsKey(t *testing.T) {
	shard := &forgetful{}
	keyOf := func(token, name string, part int) string {
		_, err := newOnceOnly(shard).Call(forPart(withRepeatKey(t.Context(), token, name), part), 1, admin.Drain{})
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
