package skyfile

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"baton/internal/model/sgp4"
)

var (
	ommKeyword = regexp.MustCompile(`(?i)MEAN[_ ]MOTION`)
	kvnEpoch   = regexp.MustCompile(`(?m)^\s*EPOCH\s*=`)
	tleLine    = regexp.MustCompile(`^[12] +[A-Z]?\d+[A-Z]? .{30}`)
)

// ReadSatellites reads a file of mean elements: TLEs, with or without names, or OMMs as JSON, XML, CSV or KVN.
// Of a satellite that is listed more than once, it keeps the latest. Its errors name the file, and the line or the satellite.
func ReadSatellites(path string) ([]sgp4.Elements, error) { return readFile(path, parseSatellites) }

func parseSatellites(data []byte) ([]sgp4.Elements, error) {
	text := newlines.Replace(string(data))
	parse := parseTLEs
	switch start := strings.TrimSpace(text); {
	case strings.HasPrefix(start, "[") || strings.HasPrefix(start, "{"):
		parse = parseOMMJSON
	case strings.HasPrefix(start, "<"):
		parse = parseOMMXML
	case kvnEpoch.MatchString(text):
		parse = parseOMMKVN
	case ommKeyword.MatchString(text):
		parse = parseOMMCSV
	}
	all, err := parse(text)
	if err != nil {
		return nil, err
	}
	if len(all) == 0 {
		return nil, errors.New("it lists no satellite; it must hold TLEs, or OMMs as JSON, XML, CSV or KVN")
	}
	return latest(all), nil
}

func latest(all []sgp4.Elements) (kept []sgp4.Elements) {
	places := map[int]int{}
	for _, e := range all {
		i, again := places[e.Catalog]
		switch {
		case !again:
			places[e.Catalog] = len(kept)
			kept = append(kept, e)
		case e.Epoch.After(kept[i].Epoch):
			kept[i] = e
		}
	}
	return kept
}

// parseTLEs takes the last line of text before a pair of TLE lines for the satellite's name.
func parseTLEs(text string) (all []sgp4.Elements, err error) {
	var name, first string
	var firstAt int
	for i, line := range trimmed(strings.Split(text, "\n")) {
		isTLE := tleLine.MatchString(line)
		switch {
		case line == "" || line[0] == '#':
		case first != "":
			e, err := sgp4.ParseTLE(first, line)
			if err != nil {
				return nil, fmt.Errorf("the TLE at line %d: %w", firstAt, err)
			}
			e.Name = plainName(name)
			all = append(all, e)
			name, first = "", ""
		case isTLE && line[0] == '1':
			first, firstAt = line, i+1
		case isTLE:
			return nil, fmt.Errorf("line %d: it is a TLE's second line, and the line before is not a first", i+1)
		default:
			name = strings.TrimPrefix(line, "0 ")
		}
	}
	if first != "" {
		return nil, fmt.Errorf("the TLE at line %d has no second line; the file may have been cut short", firstAt)
	}
	if name != "" && all != nil {
		return nil, fmt.Errorf("it ends with %.40q, and no TLE follows that; the file may have been cut short", name)
	}
	return all, nil
}
