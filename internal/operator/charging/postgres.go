package charging

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"baton/internal/model/session"
)

// Postgres delivers records to the table charging_records. The table
// charging_cursors says how far each ledger has come, and changes in the same
// transaction as the records. The home's cursor only ever follows that one.
type Postgres struct{ pool *pgxpool.Pool }

// OpenPostgres connects, and creates the two tables if they are not there.
func OpenPostgres(ctx context.Context, url string) (*Postgres, error) {
	pool, err := pgxpool.New(ctx, url)
	if err != nil {
		return nil, err
	}
	if _, err := pool.Exec(ctx, schema()); err != nil {
		pool.Close()
		return nil, err
	}
	return &Postgres{pool}, nil
}

// sqlColumns is Columns as SQL folds them, so that queries need no quotes.
func sqlColumns() []string { return strings.Fields(strings.ToLower(strings.Join(Columns, " "))) }

func schema() string {
	definitions := sqlColumns()
	for i, value := range new(Record).values() {
		switch value.(type) {
		case string:
			definitions[i] += " text not null"
		case int64:
			definitions[i] += " bigint not null"
		case time.Time:
			definitions[i] += " timestamptz not null"
		}
	}
	// The statements are one transaction. The lock orders two consumers that start together.
	return `select pg_advisory_xact_lock(hashtext('charging_records'));
		create table if not exists charging_records (` + strings.Join(definitions, ", ") + `, primary key (recordid));
		create table if not exists charging_cursors (ledger text primary key, position bigint not null)`
}

// Close ends the connections.
func (p *Postgres) Close() error {
	p.pool.Close()
	return nil
}

// Deliver stores what the ledgers hold now, and returns how many records it stored.
func (p *Postgres) Deliver(ctx context.Context, src Source) (uint64, error) {
	return eachLedger(src, func(home session.ShardID) (stored uint64, err error) {
		committed, end, err := bounds(ctx, src, home)
		if err != nil {
			return 0, err
		}
		ledger := LedgerName(src.Topology(), home)
		for position := committed; ; {
			var added uint64
			err := pgx.BeginFunc(ctx, p.pool, func(tx pgx.Tx) (err error) {
				position, added, err = store(ctx, tx, ledger, committed, func(from uint64, each func([]Record) error) error {
					return read(ctx, src, home, from, min(end, from+4*pageRecords), each)
				})
				return err
			})
			if err != nil {
				return stored, err
			}
			if stored += added; position > committed {
				if err := src.CommitLedger(ctx, home, position); err != nil {
					return stored, err
				}
				committed = position
			}
			if position >= end {
				return stored, nil
			}
		}
	})
}

// store locks a ledger's cursor, adds the records that follow it, and moves it past them.
func store(ctx context.Context, tx pgx.Tx, ledger string, committed uint64, next func(from uint64, each func([]Record) error) error) (position, added uint64, err error) {
	// The home drops records on this commit's word, whatever the server's own setting.
	if _, err := tx.Exec(ctx, `select set_config('synchronous_commit', 'on', true) where current_setting('synchronous_commit') = 'off'`); err != nil {
		return 0, 0, err
	}
	err = tx.QueryRow(ctx, `insert into charging_cursors values ($1, $2)
		on conflict (ledger) do update set position = charging_cursors.position returning position`, ledger, committed).Scan(&position)
	if err != nil {
		return 0, 0, err
	}
	if position < committed {
		return 0, 0, fmt.Errorf("this database stops at position %d and the home has dropped everything before %d: "+
			"another consumer took those records, or the database was rolled back; to go on without them, delete the row %q from charging_cursors", position, committed, ledger)
	}
	err = next(position, func(records []Record) error {
		n, err := tx.CopyFrom(ctx, pgx.Identifier{"charging_records"}, sqlColumns(),
			pgx.CopyFromSlice(len(records), func(i int) ([]any, error) { return records[i].values(), nil }))
		added += uint64(n)
		return err
	})
	if err != nil {
		return 0, 0, err
	}
	_, err = tx.Exec(ctx, `update charging_cursors set position = $2 where ledger = $1`, ledger, position+added)
	return position + added, added, err
}
