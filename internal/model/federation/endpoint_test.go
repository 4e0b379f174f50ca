package federation

import "testing"

func TestOnlyLoopbackIsServedInTheClear(t *testing.T) {
	for api, want := range map[string]string{
		"127.0.0.1:1":         "http://127.0.0.1:1",
		"localhost:1":         "http://localhost:1",
		"[::1]:1":             "http://[::1]:1",
		"https://127.0.0.1:1": "https://127.0.0.1:1",
		"0.0.0.0:1":           "https://0.0.0.0:1",
		"192.0.2.1:1":         "https://192.0.2.1:1",
		"core.example:1":      "https://core.example:1",
		":1":                  "",
		"http://192.0.2.1:1":  "",
	} {
		e, err := ParseEndpoint(api)
		if (err != nil) != (want == "") || err == nil && e.URL() != want {
			t.Errorf("%s gave %s, %v; want %q", api, e.URL(), err, want)
		}
	}
}
