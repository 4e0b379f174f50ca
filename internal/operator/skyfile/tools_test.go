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

// Bug 1814.
func TestACSVWithAGeometryOrTwoPositions(t *testing.T) {
	for text, want := range map[string]string{
		"WKT,name,weight\n\"POINT (10 20)\",Quay,\"7\"":                             "Quay|20.00|10.00|7|0",
		"wkt_geom\tname\nPoint (10.00000000000000001 20)\tQuay":                     "Quay|20.00|10.00|0|0",
		",name,geometry\n0,Quay,POINT Z (-1e-05 20 3)":                              "Quay|20.00|-0.00|0|0",
		"name,geom\nQuay,SRID=4326;MULTIPOINT(10 20)":                               "Quay|20.00|10.00|0|0",
		"name;WKT\nQuay;POLYGON ((9.9 19.9,10.1 19.9,10.1 20.1,9.9 20.1,9.9 19.9))": "Quay|20.00|10.00|0|0",
		"X,Y,name,lat,lon\n10.000000000000002,19.99996,Quay,20,10":                  "Quay|20.00|10.00|0|0",
		"Shape\nname,lat,lon,geometry\nQuay,20,10,0101000020E6100000":               "Quay|20.00|10.00|0|0",
	} {
		if places, err := ReadPlaces(save(t, text)); err != nil || describe(places) != want {
			t.Errorf("%q: got %q, %v", text, describe(places), err)
		}
	}
	for text, want := range map[string]string{
		"X,Y,lat,lon\n10,20,20,10\n20,10,20,10":        `line 3: the columns "Y" and "lat" mean the same, and have "10" and "20"`,
		"X,Y,lat,lon\n1113194.9,2273030.9,20,10":       "rename the one that is wrong",
		"name,NAME,WKT\na,b,POINT (1 2)":               `"name" and "NAME" mean the same`,
		"WKT\nPOINT (1113194.9 2273030.9)":             "in degrees",
		"WKT\nSRID=3857;POINT (10 20)":                 "save it in WGS 84",
		"WKT\nPOINT EMPTY":                             "line 2: the geometry",
		"name,WKT\nQuay,":                              "line 2: the geometry",
		"WKT\n\"LINESTRING (1 2,3 4)\"":                "it must be a Point or a Polygon",
		"WKT\nGEOMETRYCOLLECTION (POINT (1 2))":        "it must be a Point or a Polygon",
		"Cape,POINT (1 2)\nname,WKT\nQuay,POINT (3 4)": "line 1: this row is above the header",
	} {
		if _, err := ReadPlaces(save(t, text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
