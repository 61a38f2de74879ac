package postgres

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline"
)

var (
	errEnded = errors.New("ledgerline: the body must not commit or roll back, except to a savepoint")
	errConn  = errors.New("ledgerline: the body must not commit or roll back, so it may not use Tx.Conn")
	errLate  = errors.New("ledgerline: the body has ended, so its Tx takes no more SQL")
)

// A guard keeps a body's SQL inside its transaction. Outside, it would commit without the sale.
// PostgreSQL cannot refuse a ROLLBACK, and behind a pooler no setting outlasts one.
type guard struct {
	conn *pgx.Conn
	// Each of the body's calls holds this, so that none is under way once the body has ended.
	calls    sync.RWMutex
	hasEnded bool
	// Once set, it fails the sale: a body that hid it takes its SQL for undone.
	refusal atomic.Pointer[error]
}

func runGuarded(body Body, tx pgx.Tx) (ops []ledgerline.Op, err error) {
	g := &guard{conn: tx.Conn()}
	defer func() {
		g.calls.Lock()
		defer g.calls.Unlock()
		g.hasEnded = true
		err = cmp.Or(g.refused(), err)
	}()
	return body(guarded{tx, false, g})
}

func (g *guard) refuse(why error) { g.refusal.CompareAndSwap(nil, &why) }

func (g *guard) refused() error {
	if why := g.refusal.Load(); why != nil {
		return *why
	}
	return nil
}

// admit says whether a call with these texts may go on. The caller calls leave in any case.
func (g *guard) admit(queries ...string) error {
	g.calls.RLock()
	if g.hasEnded {
		return errLate
	}
	conn := g.conn.PgConn()
	isEnding := conn.TxStatus() == 'I'
	for _, query := range queries {
		isEnding = isEnding || endsATransaction(query, conn.ParameterStatus("standard_conforming_strings") != "off")
	}
	if isEnding {
		g.refuse(errEnded)
	}
	return g.refused()
}

func (g *guard) leave() { g.calls.RUnlock() }

type guarded struct {
	pgx.Tx
	isSavepoint bool
	*guard
}

// Conn gives a closed connection, since an open one cannot be guarded.
func (g guarded) Conn() *pgx.Conn {
	defer g.leave()
	_ = g.admit()
	g.refuse(errConn)
	_ = g.conn.Close(context.Background())
	return g.conn
}

func (g guarded) end(ctx context.Context, ofSavepoint func(context.Context) error) error {
	if !g.isSavepoint {
		g.refuse(errEnded)
	}
	defer g.leave()
	if err := g.admit(); err != nil {
		return err
	}
	return ofSavepoint(ctx)
}

func (g guarded) Commit(ctx context.Context) error   { return g.end(ctx, g.Tx.Commit) }
func (g guarded) Rollback(ctx context.Context) error { return g.end(ctx, g.Tx.Rollback) }

func (g guarded) Begin(ctx context.Context) (pgx.Tx, error) {
	defer g.leave()
	if err := g.admit(); err != nil {
		return nil, err
	}
	savepoint, err := g.Tx.Begin(ctx)
	if err != nil {
		return nil, err
	}
	return guarded{savepoint, true, g.guard}, nil
}

func (g guarded) Prepare(ctx context.Context, name, query string) (*pgconn.StatementDescription, error) {
	defer g.leave()
	if err := g.admit(query); err != nil {
		return nil, err
	}
	return g.Tx.Prepare(ctx, name, query)
}

func (g guarded) Exec(ctx context.Context, query string, arguments ...any) (pgconn.CommandTag, error) {
	defer g.leave()
	if err := g.admit(query); err != nil {
		return pgconn.CommandTag{}, err
	}
	return g.Tx.Exec(ctx, query, arguments...)
}

func (g guarded) Query(ctx context.Context, query string, arguments ...any) (pgx.Rows, error) {
	defer g.leave()
	if err := g.admit(query); err != nil {
		return failed(err).Query()
	}
	return g.Tx.Query(ctx, query, arguments...)
}

func (g guarded) QueryRow(ctx context.Context, query string, arguments ...any) pgx.Row {
	defer g.leave()
	if err := g.admit(query); err != nil {
		return failed(err).QueryRow()
	}
	return g.Tx.QueryRow(ctx, query, arguments...)
}

func (g guarded) SendBatch(ctx context.Context, batch *pgx.Batch) pgx.BatchResults {
	var queries []string
	for _, queued := range batch.QueuedQueries {
		queries = append(queries, queued.SQL)
	}
	defer g.leave()
	if err := g.admit(queries...); err != nil {
		return failed(err)
	}
	return g.Tx.SendBatch(ctx, batch)
}

func (g guarded) CopyFrom(ctx context.Context, table pgx.Identifier, columns []string, rows pgx.CopyFromSource) (int64, error) {
	defer g.leave()
	if err := g.admit(); err != nil {
		return 0, err
	}
	return g.Tx.CopyFrom(ctx, table, columns, rows)
}

// failed makes results that carry an error, and never touch the connection.
func failed(err error) pgx.BatchResults { return pgx.FailedBatchResults(&pgx.Batch{}, err) }
