package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"time"

	"baton/internal/operator/api/access"
	"baton/internal/operator/api/client"
)

// scenario takes the shards, the subscribers, the texts a second and the phones. The cut drops every call, for the histories.
const scenario = `seed: 1
federation: {ground: 3, planes: 2, shards: {ground: %[1]d, plane: %[1]d}}
subscribers: %d
texts_per_s: %d
phones:
  - {name: all, count: %d, at: plane-1, calls: 1%%, data: 20%%, prepaid: 30%%}
run_for: 1h
events:
  - {at: 1s, for: 1s, cut: {a: plane-1, b: phones}}
  - {at: 3s, move: {from: plane-1, to: plane-2, window: 10s}}
  - {at: 22s, revoke: {share: 1%%}}
`

// playLive plays live.txt from the scenario's last event on, while its traffic goes on.
func (t *timer) playLive(ctx context.Context, s size) error {
	if err := writeInputs(s); err != nil {
		return err
	}
	out, stop, err := t.serve(ctx, "", `revoke`, "lab", "run", "live.yaml", "--out", "live", "--complaints")
	defer stop()
	if err != nil {
		return fmt.Errorf("the lab: %w: %s", err, out)
	}
	t.dir = filepath.Join("live", "work", "federation")
	api, err := client.Open(t.dir)
	if err != nil {
		return err
	}
	t.url, err = api.URL(api.Topology().GroundShards[0].Node(0))
	if err != nil {
		return err
	}
	t.values["admin"], err = access.Secret(t.dir, access.Admin)
	if err := errors.Join(err, t.listRoutes(ctx), os.CopyFS("keys", os.DirFS(t.dir))); err != nil {
		return err
	}
	webhook := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer webhook.Close()
	t.values["webhook"] = webhook.URL
	t.setValues()
	return t.play(ctx, liveScript)
}

func (t *timer) playLifecycle(ctx context.Context) error {
	t.dir = "restored"
	err := t.play(ctx, lifecycleScript)
	for _, dir := range []string{t.dir, "small"} { // the script may have been interrupted
		err = errors.Join(err, t.command(context.WithoutCancel(ctx), "", "down", "--dir", dir).Run())
	}
	return err
}

const key = "000102030405060708090a0b0c0d0e0f"

// repeat joins n copies of a format, each of which takes its number.
func repeat(n int, format, separator string) string {
	rows := make([]string, n)
	for i := range rows {
		rows[i] = fmt.Sprintf(format, i)
	}
	return strings.Join(rows, separator)
}

func writeInputs(s size) (err error) {
	for name, text := range map[string]string{
		"live.yaml": fmt.Sprintf(scenario, s.shards, s.subscribers, s.subscribers/1000, s.subscribers/10),
		"tiny.yaml": "federation: {planes: 2}\nphones: [{name: all, count: 100, at: plane-1, calls: 10%}]\nrun_for: 2s\n" +
			"events: [{at: 0s, move: {from: plane-1, to: plane-2, window: 1s}}]\n",
		"sims.csv": "imsi,msisdn,k,opc\n" + repeat(s.subscribers/10, "001019%09[1]d,888%09[1]d,"+key+","+key+"\n", ""),
		"secret":   key,
		"password": "secret",
	} {
		err = errors.Join(err, os.WriteFile(name, []byte(text), 0o600))
	}
	return err
}

// setValues sets those that the scripts do not read from an answer. Each of the three lists is a thousand long.
func (t *timer) setValues() {
	tomorrow := time.Now().UTC().Add(24 * time.Hour)
	for name, value := range map[string]string{
		"shard": "ground-1.0", "core": "plane-1", "name": "gold", "application": "weather", "consumer": "timer", "key": key,
		"tomorrow":    tomorrow.Format(time.RFC3339),
		"subscribers": repeat(1000, `{"imsi":"001018%09[1]d","msisdn":"887%09[1]d","k":"`+key+`","opc":"`+key+`","replace_keys":true}`, ","),
		"changes":     repeat(1000, `{"imsi":"001018%09d","action":"bar"}`, ","),
		"texts":       repeat(1000, `{"to":"888%09d","text":"Gale warning"}`, ","),
	} {
		t.values[name] = value
	}
}
