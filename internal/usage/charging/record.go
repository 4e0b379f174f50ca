// Package charging turns the homes' ledgers into charging records, and delivers
// each once to files or to PostgreSQL, however often it is killed and restarted.
package charging

import (
	"cmp"
	"strconv"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Values that TS 32.298 defines.
const (
	chargingFunctionRecord = 200
	normalRelease          = 0
	partialRecord          = 1
)

// Instant is milliseconds since 1970. Its text is RFC 3339 in UTC, and always of one width, so that it sorts as text.
type Instant int64

const instantLayout = "2006-01-02T15:04:05.000Z07:00"

func (t Instant) String() string { return time.UnixMilli(int64(t)).UTC().Format(instantLayout) }

// MarshalText implements encoding.TextMarshaler.
func (t Instant) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Instant) UnmarshalText(text []byte) error {
	parsed, err := time.Parse(time.RFC3339, string(text))
	*t = Instant(parsed.UnixMilli())
	return err
}

// Record is a CHF record of TS 32.298, flattened, under that standard's field
// names. The first field and the last two are Baton's own.
type Record struct {
	RecordID                   string  `json:"recordId" parquet:"recordId" doc:"Names the record for ever: ledger, generation and position"`
	RecordType                 int64   `json:"recordType" parquet:"recordType" doc:"200, chargingFunctionRecord"`
	RecordingNetworkFunctionID string  `json:"recordingNetworkFunctionID" parquet:"recordingNetworkFunctionID,dict" doc:"The home shard"`
	LocalRecordSequenceNumber  int64   `json:"localRecordSequenceNumber" parquet:"localRecordSequenceNumber" doc:"The position in its ledger"`
	SubscriberIdentifier       string  `json:"subscriberIdentifier" parquet:"subscriberIdentifier" doc:"imsi- and the IMSI, or in rating group 6 app- and an application's name"`
	NetworkFunctionality       string  `json:"networkFunctionality" parquet:"networkFunctionality,dict" doc:"iSMF, the part that a serving core plays"`
	NetworkFunctionName        string  `json:"networkFunctionName" parquet:"networkFunctionName,dict" doc:"The shard that served the phone"`
	ChargingSessionIdentifier  string  `json:"chargingSessionIdentifier" parquet:"chargingSessionIdentifier"`
	PDUIPv4Address             string  `json:"pDUIPv4Address" parquet:"pDUIPv4Address"`
	RecordOpeningTime          Instant `format:"date-time" json:"recordOpeningTime" parquet:"recordOpeningTime,timestamp(millisecond)" doc:"When its bytes began to be carried, or the serving core saved a call or event"`
	Duration                   int64   `json:"duration" parquet:"duration" doc:"Seconds of a call, or within which its bytes were carried"`
	CauseForRecClosing         int64   `json:"causeForRecClosing" parquet:"causeForRecClosing" doc:"1, partialRecord, for bytes and the seconds of IMS calls; else 0, normalRelease"`
	RatingGroup                int64   `json:"ratingGroup" parquet:"ratingGroup" doc:"1 bytes, 2 a call, 3 events, 4 a text sent, 5 a text from an application, 6 one between applications, 7 bytes of an IMS session"`
	DataTotalVolume            int64   `json:"dataTotalVolume" parquet:"dataTotalVolume"`
	DataVolumeUplink           int64   `json:"dataVolumeUplink" parquet:"dataVolumeUplink"`
	DataVolumeDownlink         int64   `json:"dataVolumeDownlink" parquet:"dataVolumeDownlink"`
	ServiceSpecificUnits       int64   `json:"serviceSpecificUnits" parquet:"serviceSpecificUnits" doc:"A count of events, or of the SMS in a text"`
	Epoch                      int64   `json:"epoch" parquet:"epoch"`
	AccessRecordID             string  `json:"accessRecordId" parquet:"accessRecordId" doc:"The access side's name for a call or event record"`
}

// Columns names the fields of a Record in the order of values.
var Columns = []string{
	"recordId", "recordType", "recordingNetworkFunctionID", "localRecordSequenceNumber", "subscriberIdentifier",
	"networkFunctionality", "networkFunctionName", "chargingSessionIdentifier", "pDUIPv4Address", "recordOpeningTime",
	"duration", "causeForRecClosing", "ratingGroup", "dataTotalVolume", "dataVolumeUplink", "dataVolumeDownlink",
	"serviceSpecificUnits", "epoch", "accessRecordId",
}

// values holds strings, int64s and an Instant.
func (r *Record) values() []any {
	return []any{
		r.RecordID, r.RecordType, r.RecordingNetworkFunctionID, r.LocalRecordSequenceNumber, r.SubscriberIdentifier,
		r.NetworkFunctionality, r.NetworkFunctionName, r.ChargingSessionIdentifier, r.PDUIPv4Address, r.RecordOpeningTime,
		r.Duration, r.CauseForRecClosing, r.RatingGroup, r.DataTotalVolume, r.DataVolumeUplink, r.DataVolumeDownlink,
		r.ServiceSpecificUnits, r.Epoch, r.AccessRecordID,
	}
}

// Records converts a page of a home shard's ledger.
func Records(t *federation.Topology, home session.ShardID, page admin.LedgerPage) []Record {
	ledger, homeName := t.LedgerName(home), t.ShardName(home)
	servedNames := map[session.ShardID]string{}
	issuers := map[session.ShardID]string{} // their ledgers, by prefix. A session keeps that name when it changes homes.
	records := make([]Record, len(page.Records))
	for i := range page.Records {
		u, served, position := &page.Records[i].Usage, page.Records[i].Served, int64(page.First)+int64(i)
		if servedNames[served] == "" {
			servedNames[served] = t.ShardName(served)
		}
		prefix := u.Session.Home()
		if issuers[prefix] == "" {
			issuers[prefix] = t.LedgerName(cmp.Or(t.FirstIssuer(prefix), home))
		}
		r := Record{
			RecordID: ledger + "_" + strconv.FormatInt(position, 10), RecordType: chargingFunctionRecord,
			RecordingNetworkFunctionID: homeName, LocalRecordSequenceNumber: position,
			SubscriberIdentifier: u.Payer(), NetworkFunctionality: "iSMF", NetworkFunctionName: servedNames[served],
			ChargingSessionIdentifier: issuers[prefix] + "_s" + strconv.FormatUint(uint64(u.Session), 16), PDUIPv4Address: u.Address.String(),
			RecordOpeningTime: Instant(u.SavedUnixMs), CauseForRecClosing: normalRelease, RatingGroup: int64(u.Kind),
			DataTotalVolume: int64(u.UplinkBytes + u.DownlinkBytes), DataVolumeUplink: int64(u.UplinkBytes), DataVolumeDownlink: int64(u.DownlinkBytes),
			Epoch: int64(u.Epoch),
		}
		switch u.Kind {
		case session.UsageMetered, session.UsageIMS:
			r.CauseForRecClosing, r.Duration = partialRecord, int64(u.Units)
		case session.UsageCall:
			if r.Duration = int64(u.Units); u.ID == 0 {
				r.CauseForRecClosing = partialRecord
			}
		case session.UsageEvent, session.UsageText, session.UsageTextIn, session.UsageTextRelayed:
			r.ServiceSpecificUnits = int64(u.Units)
		}
		if u.ID != 0 {
			r.AccessRecordID = "r" + strconv.FormatUint(uint64(u.ID), 16)
		}
		records[i] = r
	}
	return records
}
