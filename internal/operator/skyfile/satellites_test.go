package skyfile

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/model/sgp4"
)

// One of CelesTrak's element sets, in the layout of each of its formats.
const (
	sampleTLE = "ONEWEB-0012             \r\n1 44057U 19010A   27002.21321212  .00000038  00000+0  65760-4 0  9994\r\n2 44057  87.9142 189.3295 0001641 110.1329 249.9979 13.16595181377757\r\n"
	sampleCSV = "OBJECT_NAME,OBJECT_ID,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,RA_OF_ASC_NODE,ARG_OF_PERICENTER,MEAN_ANOMALY,EPHEMERIS_TYPE,CLASSIFICATION_TYPE,NORAD_CAT_ID,ELEMENT_SET_NO,REV_AT_EPOCH,BSTAR,MEAN_MOTION_DOT,MEAN_MOTION_DDOT\r\n" +
		"ONEWEB-0012,2019-010A,2027-01-02T05:07:01.527168,13.16595181,.0001641,87.9142,189.3295,110.1329,249.9979,0,U,44057,999,37775,.6576E-4,.38E-6,0\r\n"
	sampleJSON = `[{"OBJECT_NAME":"ONEWEB-0012","OBJECT_ID":"2019-010A","EPOCH":"2027-01-02T05:07:01.527168","MEAN_MOTION":13.16595181,"ECCENTRICITY":0.0001641,"INCLINATION":87.9142,
"RA_OF_ASC_NODE":189.3295,"ARG_OF_PERICENTER":110.1329,"MEAN_ANOMALY":249.9979,"EPHEMERIS_TYPE":0,"CLASSIFICATION_TYPE":"U","NORAD_CAT_ID":44057,"BSTAR":6.576e-5,"MEAN_MOTION_DOT":3.8e-7}]`
	sampleXML = `<?xml version="1.0" encoding="UTF-8"?>
<ndm><omm id="CCSDS_OMM_VERS" version="2.0"><header><CREATION_DATE/><ORIGINATOR/></header><body><segment><metadata><OBJECT_NAME>ONEWEB-0012</OBJECT_NAME>
<CENTER_NAME>EARTH</CENTER_NAME><REF_FRAME>TEME</REF_FRAME><TIME_SYSTEM>UTC</TIME_SYSTEM><MEAN_ELEMENT_THEORY>SGP4</MEAN_ELEMENT_THEORY></metadata>
<data><meanElements><EPOCH>2027-01-02T05:07:01.527168</EPOCH><MEAN_MOTION>13.16595181</MEAN_MOTION><ECCENTRICITY>.0001641</ECCENTRICITY><INCLINATION>87.9142</INCLINATION>
<RA_OF_ASC_NODE>189.3295</RA_OF_ASC_NODE><ARG_OF_PERICENTER>110.1329</ARG_OF_PERICENTER><MEAN_ANOMALY>249.9979</MEAN_ANOMALY></meanElements>
<tleParameters><EPHEMERIS_TYPE>0</EPHEMERIS_TYPE><NORAD_CAT_ID>44057</NORAD_CAT_ID><BSTAR>.6576E-4</BSTAR></tleParameters></data></segment></body></omm></ndm>`
	sampleKVN = "CCSDS_OMM_VERS = 2.0\nCREATION_DATE  = \nOBJECT_NAME    = ONEWEB-0012\nMEAN_ELEMENT_THEORY = SGP/SGP4\n\nEPOCH = 2027-002T05:07:01.527168\nMEAN_MOTION = 13.16595181 [rev/day]\n" +
		"ECCENTRICITY = .0001641\nINCLINATION = 87.9142\nRA_OF_ASC_NODE = 189.3295\nARG_OF_PERICENTER = 110.1329\nMEAN_ANOMALY = 249.9979\nNORAD_CAT_ID = 44057\nBSTAR = .6576E-4\n"
)

func TestEveryFormatGivesTheSameElements(t *testing.T) {
	want := []sgp4.Elements{{
		Name: "ONEWEB-0012", Catalog: 44057, Epoch: time.Date(2027, 1, 2, 5, 7, 1, 527168000, time.UTC), MeanMotion: 13.16595181,
		Eccentricity: 0.0001641, InclinationDeg: 87.9142, NodeDeg: 189.3295, PerigeeDeg: 110.1329, AnomalyDeg: 249.9979, Drag: 0.6576e-4,
	}}
	older := strings.Replace(sampleCSV, "2027-01-02", "2027-01-01", 1)
	for _, text := range []string{
		sampleTLE, sampleCSV, sampleJSON, sampleXML, sampleKVN,
		"\ufeff# Saved today\n\n0 " + sampleTLE + "\n" + sampleTLE,
		older + sampleCSV + older,
		"OneWeb at 2027-01-02 09:00:00\n\n" + strings.NewReplacer(",", ";", "01.527168", "01.527168Z", ".", ",").Replace(sampleCSV),
		strings.Replace(strings.Trim(sampleJSON, "[]"), "87.9142", `"87.9142"`, 1),
		sampleKVN + sampleKVN,
		strings.Replace(sampleCSV, ",0,U,44057,", ",0.0,U,44057.0,", 1),
	} {
		if got, err := ReadSatellites(save(t, text)); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q: got %+v, %v", text, got, err)
		}
	}
}

func TestBadElementsAreRefusedWithTheirPlace(t *testing.T) {
	header, row, _ := strings.Cut(sampleCSV, "\n")
	for text, want := range map[string]string{
		"No GP data found":                                   "lists no satellite",
		"<html><body>403</body></html>":                      "lists no satellite",
		sampleTLE[:len(sampleTLE)-10]:                        "the TLE at line 2: its second line has 61 columns",
		sampleTLE[:97]:                                       "the TLE at line 2 has no second line",
		sampleTLE + sampleTLE[:40]:                           "may have been cut short",
		sampleTLE + sampleTLE[97:]:                           "line 4: it is a TLE's second line",
		sampleJSON[:100]:                                     "not a JSON list",
		sampleXML[:len(sampleXML)-20]:                        "not an XML file",
		row + header:                                         "line 1: this row is above the header",
		strings.Replace(sampleTLE, "87.91", "87.92", 1):      "fails its checksum",
		strings.Replace(sampleCSV, ":01.527168", "", 1):      `line 2: its EPOCH, "2027-01-02T05:07", is not`,
		strings.Replace(sampleCSV, ",0,U", ",4,U", 1):        `ephemeris type is "4"`,
		strings.Replace(sampleCSV, "87.9142", "879142", 1):   "the inclination is 879142",
		strings.Replace(sampleJSON, "6.576e-5", "null", 1):   `satellite 1, "ONEWEB-0012": its BSTAR, "", is not a number`,
		strings.Replace(sampleXML, ">SGP4<", ">DSST<", 1):    `MEAN_ELEMENT_THEORY is "DSST"`,
		strings.Replace(sampleXML, ">TEME<", ">EME2000<", 1): `REF_FRAME is "EME2000"`,
	} {
		if _, err := ReadSatellites(save(t, text)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
