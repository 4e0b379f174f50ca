package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"time"
)

// A script has a step on each line: a command's arguments, or a method, a path and a body. {NAME} stands for a value.
// Options follow, each after " | ":
//
//	as NAME           show the token that this value holds
//	keep NAME REGEXP  set a value to the first group that matches in the output
//	until REGEXP      the command serves: time it until a line of its output matches, and then stop it
//	verdict           the command may exit 1
//	untimed WHY       do not run it, and print why

// stepLimit is how long one step may take before it fails.
const stepLimit = 3 * time.Minute

// timer plays scripts against one binary.
type timer struct {
	binary   string
	dir, url string            // of the federation, and of its first ground node
	values   map[string]string // by name
	timed    map[string]bool   // has every command and route
	failures int
}

// step is a line of a script.
type step struct {
	action  string
	options map[string]string
}

var placeholder = regexp.MustCompile(`\{[a-z_]+\}`)

func (t *timer) expand(text string) string {
	return placeholder.ReplaceAllStringFunc(text, func(name string) string { return t.values[strings.Trim(name, "{}")] })
}

// play prints each step's milliseconds, the bytes of its output, and its action. It goes on after a failure.
func (t *timer) play(ctx context.Context, script string) error {
	for line := range strings.Lines(script) {
		parts := strings.Split(strings.TrimSpace(line), " | ")
		s := step{parts[0], map[string]string{}}
		if s.action == "" || s.action[0] == '#' || ctx.Err() != nil {
			continue
		}
		for _, option := range parts[1:] {
			name, value, _ := strings.Cut(option, " ")
			s.options[name] = value
		}
		t.markTimed(s.action)
		if why := s.options["untimed"]; why != "" {
			fmt.Printf("-\t-\t%s\t%s\n", s.action, why)
		} else if err := t.take(ctx, s); err != nil {
			t.failures++
			fmt.Printf("FAILED\t-\t%s\t%.500q\n", s.action, err)
		}
	}
	return ctx.Err()
}

func (t *timer) take(ctx context.Context, s step) error {
	ctx, cancel := context.WithTimeout(ctx, stepLimit)
	defer cancel()
	out, took, err := t.perform(ctx, s)
	if err != nil {
		return fmt.Errorf("%w: %s", err, out[max(len(out)-400, 0):])
	}
	if name, pattern, keeps := strings.Cut(s.options["keep"], " "); keeps {
		match := regexp.MustCompile(pattern).FindStringSubmatch(out)
		if match == nil {
			return fmt.Errorf("no %s in %s", name, out)
		}
		t.values[name] = match[1]
	}
	fmt.Printf("%.1f\t%d\t%s\n", took.Seconds()*1000, len(out), s.action)
	return nil
}

func (t *timer) perform(ctx context.Context, s step) (out string, took time.Duration, err error) {
	words, token, began := strings.Fields(t.expand(s.action)), t.values[s.options["as"]], time.Now()
	if len(words) > 1 && words[0] == strings.ToUpper(words[0]) {
		out, err = t.request(ctx, cmp.Or(token, t.values["admin"]), words[0], words[1], strings.Join(words[2:], " "))
		return out, time.Since(began), err
	}
	if ready := s.options["until"]; ready != "" {
		out, stop, err := t.serve(ctx, token, ready, words...)
		defer stop()
		return out, time.Since(began), err
	}
	cmd := t.command(ctx, token, words...)
	text, err := cmd.CombinedOutput()
	if _, allowed := s.options["verdict"]; allowed && cmd.ProcessState.ExitCode() == 1 {
		err = nil
	}
	return string(text), time.Since(began), err
}

func (t *timer) command(ctx context.Context, token string, arguments ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, t.binary, arguments...)
	cmd.Env = append(os.Environ(), "BATON_DIR="+t.dir, "BATON_TOKEN="+token)
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	cmd.WaitDelay = 20 * time.Second
	return cmd
}

// serve starts a command, and returns its output once a line matches ready. The caller must call stop, also after an error.
func (t *timer) serve(ctx context.Context, token, ready string, arguments ...string) (out string, stop func(), err error) {
	ctx, cancel := context.WithCancel(ctx)
	cmd, ended := t.command(ctx, token, arguments...), make(chan struct{})
	output, input := io.Pipe()
	cmd.Stdout, cmd.Stderr = input, input
	go func() {
		defer close(ended)
		input.CloseWithError(errors.Join(errors.New("it has ended"), cmd.Run()))
	}()
	stop = func() {
		cancel()
		<-ended
	}
	lines, pattern := bufio.NewScanner(output), regexp.MustCompile(ready)
	for lines.Scan() && !pattern.Match(lines.Bytes()) {
		out += lines.Text() + "\n"
	}
	go func() { _, _ = io.Copy(io.Discard, output) }() // its error only says that the command has ended
	return out, stop, lines.Err()
}

func (t *timer) request(ctx context.Context, token, method, path, body string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, method, t.url+path, bytes.NewBufferString(body))
	if err != nil {
		return "", err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	out, err := io.ReadAll(response.Body)
	if response.StatusCode >= http.StatusMultipleChoices {
		err = errors.New(response.Status)
	}
	return string(out), errors.Join(err, response.Body.Close())
}
