package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"ledgerline"
)

const (
	// The row keeps the SQL from taking effect twice. It waits for another call under the same id.
	// A COMMIT by the body would run the cursor's query, which fails.
	begin = `BEGIN;
SELECT set_config('ledgerline.role', current_setting('role'), true);
SELECT set_config('ledgerline.lock_timeout', current_setting('lock_timeout'), true);
SET LOCAL lock_timeout = '2s';
INSERT INTO ledgerline_ids VALUES ('%s');
SELECT set_config('lock_timeout', current_setting('ledgerline.lock_timeout'), true);
DECLARE ledgerline CURSOR WITH HOLD FOR SELECT current_setting('the body must not commit')`
	// This goes alone, so that no warning of a trigger is taken for one of PREPARE.
	runTriggers = "SET CONSTRAINTS ALL IMMEDIATE"
	// After an error that the body hid, PREPARE alone would roll back without a word. CLOSE fails
	// then, and also if the body has ended the transaction.
	// Only the role that prepares may finish, so the body's is given up, once its triggers have run.
	// A synchronous standby must have flushed it, whatever the session's own commits wait for.
	prepareAs = `CLOSE ledgerline;
SELECT set_config('role', current_setting('ledgerline.role'), false);
SELECT set_config('synchronous_commit', 'on', true)
WHERE current_setting('synchronous_commit') <> 'remote_apply';
SET LOCAL client_min_messages = warning;
PREPARE TRANSACTION `
	// Each resolver holds that lock, shared, while it is connected. An application has two seconds
	// to commit by itself.
	unattended = `SELECT right(gid, 36), abs(extract(epoch FROM clock_timestamp() - prepared)) > 2
FROM pg_prepared_xacts WHERE (SELECT pg_try_advisory_xact_lock(hashtext('ledgerline resolver')))
AND database = current_database() AND right(gid, 36) ~ '^[-0-9a-f]+$' AND left(gid, -36) = `
	pause = "SELECT pg_sleep(0.005)"
	// For another session that is ending the same prepared transaction.
	busyTries = 200

	uniqueViolation, lockNotAvailable = "23505", "55P03"
	undefinedTable, undefinedObject   = "42P01", "42704"
	objectIsBusy                      = "55000"
)

func isIdle(conn *pgx.Conn) bool { return !conn.IsClosed() && conn.PgConn().TxStatus() == 'I' }

func prepare(
	ctx context.Context, conn *pgx.Conn, id uuid.UUID, gid string, body Body,
) (ops []ledgerline.Op, maySend bool, err error) {
	defer func() {
		if !isIdle(conn) {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finishWithin)
			defer cancel()
			// A connection that the body has left busy would stay in the transaction.
			if _, err := conn.Exec(ctx, "ROLLBACK"); err != nil {
				_ = conn.Close(ctx)
			}
		}
	}()
	tx, err := conn.BeginTx(ctx, pgx.TxOptions{BeginQuery: fmt.Sprintf(begin, id)})
	switch code(err) {
	case uniqueViolation, lockNotAvailable:
		return nil, false, nil
	case undefinedTable:
		err = fmt.Errorf("ledgerline: start the resolver, which makes the table of ids: %w", err)
	}
	if err == nil {
		ops, err = runGuarded(body, tx)
	}
	if err == nil {
		_, err = conn.Exec(ctx, runTriggers)
	}
	if err != nil {
		return nil, false, err
	}
	maySend, err = prepareTransaction(ctx, conn.PgConn(), gid)
	return ops, maySend, err
}

// A wait for a synchronous standby that was cancelled ends with only a warning, which pgx would
// pass only to a handler that the connection was opened with.
func prepareTransaction(ctx context.Context, conn *pgconn.PgConn, gid string) (isPrepared bool, failure error) {
	hasWarned := false
	conn.Frontend().SendQuery(&pgproto3.Query{String: prepareAs + literal(gid)})
	for err := conn.Frontend().Flush(); ; {
		if err != nil {
			return false, errors.Join(err, conn.Close(ctx))
		}
		var message pgproto3.BackendMessage
		switch message, err = conn.ReceiveMessage(ctx); it := message.(type) {
		case *pgproto3.NoticeResponse:
			hasWarned = hasWarned || it.SeverityUnlocalized == "WARNING"
		case *pgproto3.CommandComplete:
			isPrepared = string(it.CommandTag) == "PREPARE TRANSACTION"
		case *pgproto3.ErrorResponse:
			failure = pgconn.ErrorResponseToPgError(it)
		case *pgproto3.ReadyForQuery:
			return isPrepared && !hasWarned, failure
		}
	}
}

// finish reports whether it found the prepared transaction. If not, another may have ended it.
func finish(ctx context.Context, conn *pgx.Conn, gid, verb string) (bool, error) {
	for tries := 1; ; tries++ {
		_, err := conn.Exec(ctx, verb+" PREPARED "+literal(gid))
		if code(err) == undefinedObject {
			return false, nil
		} else if code(err) != objectIsBusy || tries == busyTries {
			return err == nil, err
		}
		_, _ = conn.Exec(ctx, pause)
	}
}

// awaitUnattended waits until each transaction that it first finds has ended or is overdue.
func awaitUnattended(ctx context.Context, conn *pgx.Conn, prefix string) map[uuid.UUID]bool {
	awaited := findUnattended(ctx, conn, prefix)
	for slices.Contains(slices.Collect(maps.Values(awaited)), false) {
		_, _ = conn.Exec(ctx, pause)
		found := findUnattended(ctx, conn, prefix)
		maps.DeleteFunc(found, func(id uuid.UUID, _ bool) bool { _, isAwaited := awaited[id]; return !isAwaited })
		awaited = found
	}
	return awaited
}

// findUnattended says of each id that is prepared whether it is overdue, unless a resolver is connected.
func findUnattended(ctx context.Context, conn *pgx.Conn, prefix string) map[uuid.UUID]bool {
	found := map[uuid.UUID]bool{}
	results, _ := conn.PgConn().Exec(ctx, unattended+literal(prefix)).ReadAll()
	for _, result := range results {
		for _, row := range result.Rows {
			if id, err := uuid.ParseBytes(row[0]); err == nil {
				found[id] = string(row[1]) == "t"
			}
		}
	}
	return found
}

func hasRow(ctx context.Context, conn *pgx.Conn, id uuid.UUID) (bool, error) {
	tag, err := conn.Exec(ctx, fmt.Sprintf("SELECT FROM ledgerline_ids WHERE id = '%s'", id))
	return tag.RowsAffected() > 0, err
}

// These statements take no parameters.
func literal(text string) string {
	return "E'" + strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(text) + "'"
}

func code(err error) string {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return failure.Code
	}
	return ""
}
