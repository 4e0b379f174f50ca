package simfile

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"baton/internal/model/federation"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// chunkRows is how many rows are in flight at once.
const chunkRows = 240_000

// Totals counts what an import did.
type Totals struct{ Created, Updated, Unchanged, Refused int }

// Options say what an import may do to subscribers that exist.
type Options struct {
	ReplaceKeys bool
	Standing    model.Standing
}

// Import checks every row against the federation, and only then writes any.
// It calls progress with the number of rows of each finished stretch.
func Import(ctx context.Context, c *client.Client, rows []Row, options Options, progress func(rows int)) (totals Totals, err error) {
	plans, err := c.Plans(ctx)
	if err != nil {
		return totals, err
	}
	resolved, err := resolve(c.Topology(), plans, rows)
	if err != nil {
		return totals, fmt.Errorf("%w\nnothing was written", err)
	}
	var problems Problems
	batch := make([]model.Subscriber, 0, min(len(rows), chunkRows))
	for chunk := range slices.Chunk(rows, chunkRows) {
		batch = batch[:0]
		for i := range chunk {
			row := &chunk[i]
			s := resolved[row.Labels]
			s.IMSI, s.MSISDN, s.K, s.OPc, s.KeepKeys = row.IMSI, row.MSISDN, row.K, row.OPc, row.KeepKeys
			if o := row.Opening; o != nil {
				s.SQN, s.Barred, s.Prepaid, s.BalanceBytes = o.SQN, o.Barred, o.Prepaid, o.BalanceBytes
				s.Terms = options.Standing.Terms(o.Given)
			}
			if options.ReplaceKeys {
				s.Terms |= admin.ReplaceKeys
			}
			batch = append(batch, s)
		}
		results, err := c.PutSubscribers(ctx, batch)
		if err != nil {
			return totals, fmt.Errorf("stopped near line %d; run the import again to finish it: %w", chunk[0].Line, err)
		}
		for i, r := range results {
			switch r.Outcome {
			case admin.Created:
				totals.Created++
			case admin.Updated:
				totals.Updated++
			case admin.Unchanged:
				totals.Unchanged++
			default:
				totals.Refused++
				why := model.Failure(r.Outcome)
				if r.Outcome == admin.NoSubscriber {
					why = errors.New("the subscriber is new, so the row needs its keys")
				}
				problems.Add(chunk[i].Line, why)
			}
		}
		progress(len(chunk))
	}
	return totals, problems.Err()
}

// resolve checks the rows' IMSIs and labels, and returns a subscriber with each set of labels filled in.
func resolve(t *federation.Topology, plans []model.Plan, rows []Row) (map[*Labels]model.Subscriber, error) {
	resolved := map[*Labels]model.Subscriber{}
	var problems Problems
	for i := range rows {
		row := &rows[i]
		var errs [4]error
		errs[0] = model.CheckNetwork(t, row.IMSI)
		if s, known := resolved[row.Labels]; !known {
			s.Plan = row.Plan
			s.Home, errs[1] = model.RealmNamed(t, row.Home)
			s.Anchor, errs[2] = model.GroundNamed(t, "anchor", row.Anchor)
			if s.Plan != "" && !slices.ContainsFunc(plans, func(p model.Plan) bool { return p.Name == s.Plan }) {
				name := strconv.Quote(s.Plan)
				if mayBeKey(s.Plan) {
					name = shown(s.Plan)
				}
				errs[3] = fmt.Errorf("plan %s does not exist; create it with `baton plan set`", name)
			}
			resolved[row.Labels] = s
		}
		if err := cmp.Or(errs[:]...); err != nil && !problems.Add(row.Line, err) {
			break
		}
	}
	return resolved, problems.Err()
}

// Export writes every subscriber as a file that Read takes, and returns how
// many there were. It has no keys: their columns say Unchanged. With prefixes,
// numbers are written as imsi-… and msisdn-…, which a spreadsheet leaves alone.
func Export(ctx context.Context, c *client.Client, w io.Writer, prefixes bool) (rows int, err error) {
	t := c.Topology()
	out := csv.NewWriter(w)
	if err := out.Write([]string{"imsi", "k", "opc", "msisdn", "plan", "home", "anchor", "barred", "balance_bytes", "fixed_address"}); err != nil {
		return 0, err
	}
	err = c.Scan(ctx, func(page *model.SubscriberPage) error {
		if page.Rehomings != t.LayoutInForce().DoneRehomings {
			return errors.New("subscribers have changed homes since this directory's federation file was written; run `baton pull`, and export again")
		}
		for i := range page.Subscribers {
			if err := out.Write(cellsOf(t, &page.Subscribers[i], prefixes)); err != nil {
				return err
			}
		}
		rows += len(page.Subscribers)
		return nil
	})
	if err != nil {
		return rows, err
	}
	out.Flush()
	return rows, out.Error()
}

func cellsOf(t *federation.Topology, s *model.Provisioned, prefixes bool) []string {
	imsi, msisdn := s.IMSI.String(), s.MSISDN.String()
	var anchor, balance, address string
	if prefixes {
		imsi = "imsi-" + imsi
	}
	if prefixes && msisdn != "" {
		msisdn = "msisdn-" + msisdn
	}
	if c := t.Core(s.Anchor); c != nil {
		anchor = c.Name
	}
	if s.Prepaid {
		balance = strconv.FormatUint(s.BalanceBytes-min(s.BalanceBytes, s.Allowances.Bytes()), 10) // an import puts those on top again
	}
	if s.FixedAddress != 0 {
		address = s.FixedAddress.String()
	}
	return []string{imsi, Unchanged, Unchanged, msisdn, s.Plan, t.Core(s.Home).Name, anchor, strconv.FormatBool(s.Barred), balance, address}
}
