// Package console is the operator's web console: static pages with no build
// step and no outside request, and the few routes of its own.
// Everything else that the pages show or do goes through the operator's API,
// under the token of whoever opened them.
package console

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed static
var embedded embed.FS

// policy lets the pages load only their own files, and makes the browser refuse
// any attempt to turn a string into markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Patterns returns the routes of Pages: one for each file, so that every other path is the API's to refuse.
func Patterns() []string {
	patterns := []string{"GET /{$}"}
	files, _ := embedded.ReadDir("static") // fails only for a malformed name
	for _, file := range files {
		patterns = append(patterns, "GET /"+file.Name())
	}
	return patterns
}

// Pages serves the console's files. They hold no data, so they need no token.
func Pages() http.Handler {
	static, _ := fs.Sub(embedded, "static") // fails only for a malformed name
	files := http.FileServerFS(static)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		files.ServeHTTP(w, r)
	})
}
