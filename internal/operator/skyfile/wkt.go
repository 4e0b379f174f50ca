package skyfile

import (
	"fmt"
	"strings"

	"github.com/twpayne/go-geom/encoding/geojson"
	"github.com/twpayne/go-geom/encoding/wkt"

	"baton/internal/model/orbit"
)

// parseWKT returns the position that a geometry stands for, as it would in GeoJSON. PostGIS writes the coordinate system before it.
func parseWKT(text string) (orbit.Position, error) {
	if system, rest, stated := strings.Cut(text, ";"); stated && strings.HasPrefix(system, "SRID=") {
		if !inDegrees.MatchString(strings.TrimPrefix(system, "SRID=")) {
			return orbit.Position{}, fmt.Errorf("its geometry has %.40q; save it in WGS 84 (EPSG:4326)", system)
		}
		text = rest
	}
	shape, err := wkt.Unmarshal(text)
	if err != nil || shape.Empty() {
		return orbit.Position{}, fmt.Errorf("the geometry %.40q is not a place in WKT, such as POINT (-94.8 29.3)", text)
	}
	encoded, err := geojson.Encode(shape)
	if err != nil {
		return orbit.Position{}, err
	}
	var f feature
	if f.Geometry.Type = encoded.Type; encoded.Coordinates != nil {
		f.Geometry.Coordinates = *encoded.Coordinates
	}
	return f.position()
}
