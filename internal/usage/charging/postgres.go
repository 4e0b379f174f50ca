package charging

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/jackc/pgx/v5/pgxpool"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Postgres delivers records to the table charging_records. The table
// charging_cursors says how far each ledger has come, and changes in the same
// transaction as the records. The home's cursor only ever follows that one.
type Postgres struct {
	Consumer

	pool *pgxpool.Pool
}

// transactionLimit ends the wait for a server that has gone without a word, as in a switchover. Only tests change it.
var transactionLimit = time.Minute

// OpenPostgres only reads the URL. Each round connects, and creates the two tables if they are not there.
func OpenPostgres(ctx context.Context, url string, consumer Consumer) (*Postgres, error) {
	config, err := pgxpool.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	config.ConnConfig.DefaultQueryExecMode = pgx.QueryExecModeExec // a pooler shares sessions, so no statement may outlast its transaction
	config.ConnConfig.ConnectTimeout = cmp.Or(config.ConnConfig.ConnectTimeout, transactionLimit/6)
	if err := obeyLibpq(&config.ConnConfig.Config); err != nil {
		return nil, err
	}
	pool, err := pgxpool.NewWithConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	return &Postgres{Consumer: consumer, pool: pool}, nil
}

// createTables leaves alone a table that exists, since even `if not exists` needs the right to create it.
func createTables(ctx context.Context, tx pgx.Tx) error {
	for _, table := range []struct{ name, columns string }{
		{"charging_records", recordColumns()},
		{"charging_cursors", "ledger text primary key, position bigint not null"},
	} {
		var exists bool
		if err := tx.QueryRow(ctx, `select to_regclass($1) is not null`, table.name).Scan(&exists); err != nil {
			return err
		}
		if exists {
			continue
		}
		// The lock orders two consumers that start together.
		_, err := tx.Exec(ctx, `select pg_advisory_xact_lock(hashtext('charging_records')); create table if not exists `+table.name+` (`+table.columns+`)`)
		if err != nil {
			return fmt.Errorf("creating the table %s: %w", table.name, err)
		}
	}
	return nil
}

// transactionSettings hold for each transaction, where the server's own would be unsafe.
// The home drops records on a commit's word. A consumer gives up on a lock, and the
// server gives up on a consumer that has frozen with one.
const transactionSettings = `select set_config(name, wanted, true)
	from (values ('synchronous_commit', 'off', 'on'), ('lock_timeout', '0', '10s'), ('idle_in_transaction_session_timeout', '0', '2min'))
	as settings (name, unsafe, wanted) where current_setting(name) = unsafe`

const lockNotAvailable = "55P03"

// transact runs do in a transaction. If that waits too long for a lock, the error says who may hold it.
func (p *Postgres) transact(ctx context.Context, do func(context.Context, pgx.Tx) error) error {
	ctx, cancel := context.WithTimeout(ctx, transactionLimit)
	defer cancel()
	err := pgx.BeginFunc(ctx, p.pool, func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, transactionSettings); err != nil {
			return err
		}
		return do(ctx, tx)
	})
	if err != nil {
		p.pool.Reset() // the name may lead to another server by now
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) && err != nil {
		return fmt.Errorf("PostgreSQL has not answered for %v: %w", transactionLimit, err)
	}
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || refusal.Code != lockNotAvailable {
		return err
	}
	var holders string
	lookErr := p.pool.QueryRow(ctx, `select coalesce(string_agg(distinct format('process %s of user %s', pid, usename), ', '), 'a session that has now ended')
		from pg_locks join pg_stat_activity using (pid)
		where granted and mode <> 'AccessShareLock' and datname = current_database()
		and (relation in (to_regclass('charging_records'), to_regclass('charging_cursors')) or locktype = 'advisory')`).Scan(&holders)
	if lookErr != nil {
		return errors.Join(err, lookErr)
	}
	return fmt.Errorf("the tables are locked by %s; if that is abandoned, end it with pg_terminate_backend: %w", holders, err)
}

// sqlColumns is Columns as SQL folds them, so that queries need no quotes.
func sqlColumns() []string { return strings.Fields(strings.ToLower(strings.Join(Columns, " "))) }

func sqlType(value any) string {
	switch value.(type) {
	case string:
		return "text"
	case Instant:
		return "timestamptz"
	}
	return "bigint"
}

func recordColumns() string {
	definitions := sqlColumns()
	for i, value := range new(Record).values() {
		definitions[i] += " " + sqlType(value) + " not null"
	}
	return strings.Join(definitions, ", ") + ", primary key (recordid)"
}

// insertRecords sends each column as an array. It is no COPY, which PostgreSQL refuses under row security.
// The statement is described first, so that the arrays can go in binary. That is safe behind a pooler, within a transaction.
func insertRecords(ctx context.Context, tx pgx.Tx, records []Record) error {
	var unnested []string
	args := []any{pgx.QueryExecModeDescribeExec}
	rows := make([][]any, len(records))
	for i := range records {
		rows[i] = records[i].values()
	}
	for column, value := range new(Record).values() {
		unnested = append(unnested, fmt.Sprintf("unnest($%d::%s[])", column+1, sqlType(value)))
		switch value.(type) {
		case string:
			args = append(args, columnOf(rows, column, func(v string) string { return v }))
		case Instant:
			args = append(args, columnOf(rows, column, func(v Instant) time.Time { return time.UnixMilli(int64(v)) }))
		case int64:
			args = append(args, columnOf(rows, column, func(v int64) int64 { return v }))
		}
	}
	_, err := tx.Exec(ctx, `insert into charging_records (`+strings.Join(sqlColumns(), ", ")+`) select `+strings.Join(unnested, ", "), args...)
	return err
}

func columnOf[In, Out any](rows [][]any, column int, convert func(In) Out) pgtype.FlatArray[Out] {
	values := make([]Out, len(rows))
	for i, row := range rows {
		values[i] = convert(row[column].(In))
	}
	return values
}

// Close ends the connections.
func (p *Postgres) Close() error {
	p.pool.Close()
	return nil
}

func (p *Postgres) keys(ctx context.Context) (keys []string, err error) {
	err = p.transact(ctx, func(ctx context.Context, tx pgx.Tx) error {
		if err := createTables(ctx, tx); err != nil {
			return err
		}
		return tx.QueryRow(ctx, `select array(select ledger from charging_cursors where split_part(ledger, ' ', 1) not in ($1, $2))`, string(itself), string(successor)).Scan(&keys)
	})
	return keys, err
}

func (p *Postgres) start(ctx context.Context, positions map[string]uint64) error {
	return p.transact(ctx, func(ctx context.Context, tx pgx.Tx) error {
		for _, key := range slices.Sorted(maps.Keys(positions)) { // in one order, since two consumers may start together
			if _, err := tx.Exec(ctx, `insert into charging_cursors values ($1, $2) on conflict (ledger) do nothing`, key, positions[key]); err != nil {
				return err
			}
		}
		return nil
	})
}

func (p *Postgres) position(ctx context.Context, key string) (position uint64, err error) {
	err = p.transact(ctx, func(ctx context.Context, tx pgx.Tx) error {
		return tx.QueryRow(ctx, `select coalesce(max(position), 0) from charging_cursors where ledger = $1`, key).Scan(&position)
	})
	return position, err
}

func (p *Postgres) setPosition(ctx context.Context, key string, position uint64) error {
	return p.transact(ctx, func(ctx context.Context, tx pgx.Tx) error {
		_, err := tx.Exec(ctx, `insert into charging_cursors values ($1, $2)
			on conflict (ledger) do update set position = greatest(charging_cursors.position, excluded.position)`, key, position)
		return err
	})
}

func (p *Postgres) tenure(ctx context.Context, whose holder) (uint64, error) {
	return p.position(ctx, string(whose))
}

func (p *Postgres) setTenure(ctx context.Context, whose holder, tenure uint64) error {
	return p.setPosition(ctx, string(whose), tenure)
}

// Deliver stores what the ledgers hold now, and returns how many records it stored.
func (p *Postgres) Deliver(ctx context.Context, src Source) (uint64, error) {
	defer p.pool.Reset() // a connection that is kept may lead, by the next round, to a server that has gone without a word
	return p.run(ctx, src, p, "the database", func(r *round, home session.ShardID) (stored uint64, err error) {
		at, err := r.open(ctx, home)
		if err != nil {
			return 0, err
		}
		rounds := itself + holder(" "+src.Topology().LedgerName(home)) // the tenure of its rounds in this ledger, unless that is the first
		writer, err := p.tenure(ctx, rounds)
		if err != nil {
			return 0, err
		}
		writer = max(writer, firstTenure)
		if r.hasPosition(home) && r.cursor(at).InRound() && r.cursor(at).Round.Tenure == writer {
			stored, at, err = p.finish(ctx, *r, home, at)
			if err != nil {
				return stored, err
			}
		}
		at, err = r.hold(ctx, home, at)
		if err == nil && writer != r.tenure {
			err = p.setTenure(ctx, rounds, r.tenure)
		}
		if err != nil {
			return stored, err
		}
		more, err := p.storeAll(ctx, r, home, at)
		return stored + more, err
	})
}

// finish ends the round that an earlier run has left open, under that run's tenure, and returns the bounds after it.
func (p *Postgres) finish(ctx context.Context, r round, home session.ShardID, at admin.LedgerPage) (stored uint64, _ admin.LedgerPage, err error) {
	open := r.cursor(at).Round
	r.tenure, at.End = open.Tenure, open.To
	at.Holes = slices.DeleteFunc(slices.Clone(at.Holes), func(h admin.Hole) bool { return h.From >= open.To }) // so that its cursor goes no further
	stored, err = p.storeAll(ctx, &r, home, at)
	if err == nil {
		at, err = bounds(ctx, r.src, home)
	}
	return stored, at, err
}

// storeAll stores a ledger's records up to the end of some bounds, and moves the cursor after each transaction.
func (p *Postgres) storeAll(ctx context.Context, r *round, home session.ShardID, at admin.LedgerPage) (stored uint64, err error) {
	for {
		var position, added uint64
		err := p.transact(ctx, func(ctx context.Context, tx pgx.Tx) (err error) {
			position, added, err = storeSome(ctx, tx, r, home, at)
			return err
		})
		if err != nil {
			return stored, err
		}
		switch stored += added; {
		case !at.Known:
			var entered admin.LedgerPage
			entered, err = r.enter(ctx, home, position)
			at.Committed, at.Known = entered.Committed, true
		case position > at.Committed:
			at.Committed, err = position, r.commit(ctx, home, position)
		}
		if err != nil || position >= at.End {
			return stored, err
		}
	}
}

// storeSome locks a ledger's row, adds some of the records that follow its position, and moves that past them.
func storeSome(ctx context.Context, tx pgx.Tx, r *round, home session.ShardID, at admin.LedgerPage) (position, added uint64, err error) {
	key := r.key(r.src.Topology().LedgerName(home))
	var begun bool
	err = tx.QueryRow(ctx, `select exists (select from charging_cursors where ledger = $1)`, key).Scan(&begun)
	if err == nil && !begun {
		position, err = r.begin(ctx, home, at)
	}
	if err != nil {
		return 0, 0, err
	}
	err = tx.QueryRow(ctx, `insert into charging_cursors values ($1, $2)
		on conflict (ledger) do update set position = charging_cursors.position returning position`, key, position).Scan(&position)
	if err == nil {
		position, err = r.goOn(ctx, home, position, at)
	}
	if err != nil {
		return 0, 0, err
	}
	to := position
	if at.Known && begun { // first the ledger must keep its records for this consumer, and the database a position to finish a round from
		to = runEnd(at, position, 4*pageRecords)
	}
	if to > max(position, at.Committed) {
		if err := r.src.BeginRound(ctx, home, to, r.tenure); err != nil {
			return 0, 0, err
		}
	}
	err = r.read(ctx, home, position, to, func(records []Record) error {
		added += uint64(len(records)) // the statement's own count leaves out the rows that a trigger has filed in another table
		return insertRecords(ctx, tx, records)
	})
	if err != nil {
		return 0, 0, err
	}
	position = max(position, to)
	_, err = tx.Exec(ctx, `update charging_cursors set position = $2 where ledger = $1`, key, position)
	return position, added, err
}
