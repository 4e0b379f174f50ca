// Package skyfile reads the files in which an operator describes a sky: lists of
// cells or ground stations, as CSV or GeoJSON; satellites, as TLEs or OMMs; and an orbit section on its own. It also reads ships' tracks.
package skyfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"baton/internal/base/yamlfile"
	"baton/internal/model/orbit"
)

const maxBytes = 64 << 20

// Open returns the shipped sky of that name, or else the one in that YAML file.
func Open(nameOrPath string) (orbit.Config, error) {
	if slices.Contains(orbit.Names(), nameOrPath) {
		return orbit.Config{Sky: nameOrPath}, nil
	}
	var c orbit.Config
	err := yamlfile.Load(nameOrPath, &c, func() error {
		_, err := orbit.New(c, max(c.Planes(), orbit.MinPlanes), orbit.MaxPlanes)
		if errors.Is(err, orbit.ErrNoGround) { // they may come from files of their own
			return nil
		}
		return err
	})
	if errors.Is(err, os.ErrNotExist) {
		return c, fmt.Errorf("%q is neither a file nor a shipped sky (%s)", nameOrPath, strings.Join(orbit.Names(), ", "))
	}
	return c, err
}

// ReadPlaces reads a file of cells or stations. Its errors name the file, and the line or the feature.
func ReadPlaces(path string) ([]orbit.Place, error) { return readFile(path, parsePlaces) }

// readFile gives parse a file's text as UTF-8, and adds the file's name to its error.
func readFile[T any](path string, parse func(text []byte) ([]T, error)) ([]T, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // it was only read
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxBytes+1))
	switch {
	case err != nil:
		return nil, err
	case len(text) > maxBytes:
		return nil, fmt.Errorf("%s: it is larger than %d MiB", path, maxBytes>>20)
	case !utf8.Valid(text):
		return nil, fmt.Errorf(`%s: it is not UTF-8 text; save it as UTF-8, which a spreadsheet calls "CSV UTF-8"`, path)
	}
	items, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return items, nil
}

func parsePlaces(text []byte) (places []orbit.Place, err error) {
	if bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
		places, err = parseGeoJSON(text)
	} else {
		places, err = parseCSV(string(text))
	}
	switch {
	case err != nil:
		return nil, err
	case len(places) == 0:
		return nil, errors.New("it lists no place")
	case len(places) > orbit.MaxCells:
		return nil, fmt.Errorf("it lists %d places; the most is %d", len(places), orbit.MaxCells)
	}
	return places, nil
}
