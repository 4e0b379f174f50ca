package skyfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"baton/internal/model/orbit"
)

// feature is a GeoJSON Feature or FeatureCollection (RFC 7946).
type feature struct {
	Type     string    `json:"type"`
	Features []feature `json:"features"`
	Geometry struct {
		Type        string          `json:"type"`
		Coordinates json.RawMessage `json:"coordinates"`
	} `json:"geometry"`
	Properties map[string]json.RawMessage `json:"properties"`
}

func parseGeoJSON(text []byte) ([]orbit.Place, error) {
	var top feature
	if err := json.Unmarshal(text, &top); err != nil {
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
			return nil, fmt.Errorf("line %d: %w", 1+bytes.Count(text[:syntax.Offset], []byte("\n")), err)
		}
		return nil, fmt.Errorf("it is not GeoJSON: %w", err)
	}
	if top.Type == "Feature" {
		top.Features = []feature{top}
	} else if top.Type != "FeatureCollection" {
		return nil, fmt.Errorf("its type is %.40q; it must be a FeatureCollection", top.Type)
	}
	places := make([]orbit.Place, len(top.Features))
	for i, f := range top.Features {
		var err error
		places[i], err = f.place()
		if err != nil {
			return nil, fmt.Errorf("feature %d: %w", i+1, err)
		}
	}
	return places, nil
}

func (f feature) place() (orbit.Place, error) {
	at, err := f.position()
	if err != nil {
		return orbit.Place{}, err
	}
	var r record
	for _, title := range slices.Sorted(maps.Keys(f.Properties)) {
		field, known := fieldTitled(title)
		if !known {
			continue
		}
		var text string // stays empty for null
		if json.Unmarshal(f.Properties[title], &text) != nil {
			text = string(f.Properties[title])
		}
		r[field] = strings.TrimSpace(text)
	}
	return r.place(at)
}

// position returns a point, or the middle of a polygon's corners.
func (f feature) position() (orbit.Position, error) {
	rings := [][][]*float64{{nil}}
	var err error
	switch f.Geometry.Type {
	case "Point":
		err = json.Unmarshal(f.Geometry.Coordinates, &rings[0][0])
	case "Polygon":
		err = json.Unmarshal(f.Geometry.Coordinates, &rings)
	default:
		return orbit.Position{}, fmt.Errorf("its geometry is %.40q; it must be a Point or a Polygon", f.Geometry.Type)
	}
	if err != nil || len(rings) == 0 || len(rings[0]) == 0 {
		return orbit.Position{}, errNotCoordinates
	}
	var corners []orbit.Position
	for _, corner := range rings[0] {
		if len(corner) < 2 || corner[0] == nil || corner[1] == nil {
			return orbit.Position{}, errNotCoordinates
		}
		if err := (orbit.Place{LatDeg: corner[1], LonDeg: corner[0]}).Check(); err != nil {
			return orbit.Position{}, fmt.Errorf("%w; GeoJSON gives [longitude, latitude] in degrees", err)
		}
		corners = append(corners, orbit.Position{LatDeg: *corner[1], LonDeg: *corner[0]})
	}
	if len(corners) == 1 {
		return corners[0], nil
	}
	return orbit.Middle(corners[1:]), nil // the first is also the last
}

var errNotCoordinates = errors.New("its coordinates are not numbers, as [longitude, latitude]")
