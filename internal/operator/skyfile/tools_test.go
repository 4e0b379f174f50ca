package skyfile

import (
	"strings"
	"testing"
)

func withCRS(name string) string {
	return `{"crs": {"type": "name", "properties": {"name": "` + name + `"}}, ` + collection(`{"type": "Point", "coordinates": [10, 20]}`, "{}")[1:]
}

func TestFilesAsGISToolsSaveThem(t *testing.T) {
	for text, want := range map[string]string{
		"name,lat,lon,weight\nQuay,20.000000000000001,10.0,7.000000000000000":  "Quay|20.00|10.00|7|0",
		"0,Quay,20,10,35.5\r\n1,Cape,-3.5,-4,0\r\n":                            "Quay|20.00|10.00|0|0\nCape|-3.50|-4.00|0|0",
		"id,name,latitude_degree,longitude_degree,elevation_m\n0,Quay,20,10,0": "Quay|20.00|10.00|0|0",
		"Name,Latitude (decimal degrees),LONG_DD\nQuay,20,10":                  "Quay|20.00|10.00|0|0",
		withCRS("urn:ogc:def:crs:OGC:1.3:CRS84"):                               "|20.00|10.00|0|0",
		withCRS("EPSG:4326"):                                                   "|20.00|10.00|0|0",
		collection(`{"type": "MultiPoint", "coordinates": [[10, 20]]}`, "{}"):  "|20.00|10.00|0|0",
		collection(`{"type": "MultiPolygon", "coordinates": [[[[179, 1], [180, 1], [180, 1.2], [179, 1.2], [179, 1]]],
			[[[-180, 1], [-177, 1], [-177, 1.2], [-180, 1.2], [-180, 1]]]]}`, "{}"): "|1.10|-179.50|0|0",
	} {
		if places, err := ReadPlaces(save(t, text)); err != nil || describe(places) != want {
			t.Errorf("%q: got %q, %v", text, describe(places), err)
		}
	}
	for text, want := range map[string]string{
		"name,lat,lon\nQuay,20,10\nCape,1,2\nTotal,21,12":                 `line 4: "Total" looks like`,
		"region,lat,lon\nNorth,20,10\nNorth Total,20,10":                  `line 3: "North Total" looks like`,
		withCRS("urn:ogc:def:crs:EPSG::4807"):                             "save it in WGS 84",
		collection(`{"type": "MultiPolygon", "coordinates": [[]]}`, "{}"): "its coordinates are not numbers",
	} {
		if _, err := ReadPlaces(save(t, text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
