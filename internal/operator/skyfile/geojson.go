package skyfile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"regexp"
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
		CRS         *crs            `json:"crs"`
	} `json:"geometry"`
	Properties map[string]json.RawMessage `json:"properties"`
	CRS        *crs                       `json:"crs"`
}

// crs is how GeoJSON named its coordinates before RFC 7946, and how GIS tools still do for any but WGS 84.
type crs struct {
	Properties struct {
		Name string      `json:"name"`
		Code json.Number `json:"code"`
	} `json:"properties"`
}

// inDegrees matches WGS 84, and NAD83 and ETRS89, which are within metres of it.
var inDegrees = regexp.MustCompile(`(?i)(^|[:/#])(CRS:?8[34]h?|4326|4979|4269|4258)$`)

func (c *crs) check() error {
	if c == nil {
		return nil
	}
	if name := cmp.Or(c.Properties.Name, c.Properties.Code.String()); !inDegrees.MatchString(name) {
		return fmt.Errorf("its crs is %.60q; save it in WGS 84 (EPSG:4326)", name)
	}
	return nil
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
	if err := top.CRS.check(); err != nil {
		return nil, err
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
	if err := cmp.Or(f.CRS.check(), f.Geometry.CRS.check(), err); err != nil {
		return orbit.Place{}, err
	}
	var r record
	for _, title := range slices.Sorted(maps.Keys(f.Properties)) {
		field, known := fieldTitled(title)
		if !known {
			continue
		}
		r[field] = jsonText(f.Properties[title])
	}
	return r.place(at)
}

// jsonText returns a string's text, nothing for null, and any other value as it is written.
func jsonText(value json.RawMessage) (text string) {
	if json.Unmarshal(value, &text) != nil {
		text = string(value)
	}
	return strings.TrimSpace(text)
}

// position returns a point, or the middle of several, or of the corners of polygons.
func (f feature) position() (orbit.Position, error) {
	points, err := f.points()
	if err != nil {
		return orbit.Position{}, err
	}
	var positions []orbit.Position
	for _, p := range points {
		if len(p) < 2 || p[0] == nil || p[1] == nil {
			return orbit.Position{}, errNotCoordinates
		}
		if err := (orbit.Place{LatDeg: p[1], LonDeg: p[0]}).Check(); err != nil {
			return orbit.Position{}, fmt.Errorf("%w; GeoJSON gives [longitude, latitude] in degrees, and so does WKT", err)
		}
		positions = append(positions, orbit.Position{LatDeg: *p[1], LonDeg: *p[0]})
	}
	if len(positions) == 1 {
		return positions[0], nil
	}
	return orbit.Middle(positions), nil
}

type (
	point   = []*float64
	polygon = [][]point // its outline, and then its holes
)

func (f feature) points() (points []point, err error) {
	var polygons []polygon
	switch text := f.Geometry.Coordinates; f.Geometry.Type {
	case "Point":
		points = make([]point, 1)
		err = json.Unmarshal(text, &points[0])
	case "MultiPoint":
		err = json.Unmarshal(text, &points)
	case "Polygon":
		polygons = make([]polygon, 1)
		err = json.Unmarshal(text, &polygons[0])
	case "MultiPolygon":
		err = json.Unmarshal(text, &polygons)
	default:
		return nil, fmt.Errorf("its geometry is %.40q; it must be a Point or a Polygon, or several of either", f.Geometry.Type)
	}
	for _, rings := range polygons {
		if len(rings) == 0 || len(rings[0]) == 0 {
			return nil, errNotCoordinates
		}
		outline := rings[0]
		if len(outline) > 1 && reflect.DeepEqual(outline[0], outline[len(outline)-1]) {
			outline = outline[1:]
		}
		points = append(points, outline...)
	}
	if err != nil || len(points) == 0 {
		return nil, errNotCoordinates
	}
	return points, nil
}

var errNotCoordinates = errors.New("its coordinates are not numbers, as [longitude, latitude]")
