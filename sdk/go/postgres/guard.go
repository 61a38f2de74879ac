package postgres

import (
	"context"
	"errors"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

var errEnded = errors.New("ledgerline: the body must not commit or roll back, except to a savepoint")

// guarded keeps a body from ending its transaction, after which its SQL would commit without the sale.
// PostgreSQL cannot refuse a ROLLBACK, and behind a pooler no setting outlasts one.
type guarded struct {
	pgx.Tx
	isSavepoint bool
	// Once set, it fails the sale: a body that hid it takes its SQL for undone.
	refusal *error
}

func (g guarded) check(query string) error {
	if g.Conn().PgConn().TxStatus() == 'I' || endsATransaction(query) {
		*g.refusal = errEnded
	}
	return *g.refusal
}

func (g guarded) end(ctx context.Context, ofSavepoint func(context.Context) error) error {
	if !g.isSavepoint {
		*g.refusal = errEnded
	}
	if err := g.check(""); err != nil {
		return err
	}
	return ofSavepoint(ctx)
}

func (g guarded) Commit(ctx context.Context) error   { return g.end(ctx, g.Tx.Commit) }
func (g guarded) Rollback(ctx context.Context) error { return g.end(ctx, g.Tx.Rollback) }

func (g guarded) Begin(ctx context.Context) (pgx.Tx, error) {
	if err := g.check(""); err != nil {
		return nil, err
	}
	savepoint, err := g.Tx.Begin(ctx)
	if err != nil {
		return nil, err
	}
	return guarded{savepoint, true, g.refusal}, nil
}

func (g guarded) Prepare(ctx context.Context, name, query string) (*pgconn.StatementDescription, error) {
	if err := g.check(query); err != nil {
		return nil, err
	}
	return g.Tx.Prepare(ctx, name, query)
}

func (g guarded) Exec(ctx context.Context, query string, arguments ...any) (pgconn.CommandTag, error) {
	if err := g.check(query); err != nil {
		return pgconn.CommandTag{}, err
	}
	return g.Tx.Exec(ctx, query, arguments...)
}

func (g guarded) Query(ctx context.Context, query string, arguments ...any) (pgx.Rows, error) {
	return g.Tx.Query(g.cancelledIfRefused(ctx, query), query, arguments...)
}

func (g guarded) QueryRow(ctx context.Context, query string, arguments ...any) pgx.Row {
	return g.Tx.QueryRow(g.cancelledIfRefused(ctx, query), query, arguments...)
}

func (g guarded) SendBatch(ctx context.Context, batch *pgx.Batch) pgx.BatchResults {
	for _, queued := range batch.QueuedQueries {
		ctx = g.cancelledIfRefused(ctx, queued.SQL)
	}
	return g.Tx.SendBatch(ctx, batch)
}

func (g guarded) CopyFrom(ctx context.Context, table pgx.Identifier, columns []string, rows pgx.CopyFromSource) (int64, error) {
	return g.Tx.CopyFrom(g.cancelledIfRefused(ctx, ""), table, columns, rows)
}

// With a context that has ended, pgx sends nothing, and makes the results that carry an error.
func (g guarded) cancelledIfRefused(ctx context.Context, query string) context.Context {
	if err := g.check(query); err != nil {
		cancelled, cancel := context.WithCancelCause(ctx)
		cancel(err)
		return cancelled
	}
	return ctx
}

// To PostgreSQL all beyond ASCII is a letter, and a string keeps its escapes if it is continued.
const letters = `A-Za-z_[:^ascii:]`

var (
	token = regexp.MustCompile(`(?s)--[^\r\n]*|/\*|[eE]'(?:[^'\\]|\\.|'(?:\s|--[^\r\n]*[\r\n])*')*'|'[^']*'|"[^"]*"|;` +
		`|\$(?:[` + letters + `][\d` + letters + `]*)?\$|[` + letters + `][\d$` + letters + `]*`)
	commentMark = regexp.MustCompile(`/\*|\*/`)
	toSavepoint = regexp.MustCompile(`(?i); rollback( work| transaction)? to `)
	ending      = regexp.MustCompile(`(?i); (abort|commit|end|prepare transaction|rollback) `)
)

func endsATransaction(query string) bool {
	next := func(pattern *regexp.Regexp) (text string) {
		if at := pattern.FindStringIndex(query); at != nil {
			text, query = query[at[0]:at[1]], query[at[1]:]
		}
		return text
	}
	words := []string{";"}
	for text := next(token); text != ""; text = next(token) {
		switch {
		case text == "/*":
			for depth := 1; depth > 0; {
				if next(commentMark) == "/*" {
					depth++
				} else {
					depth--
				}
			}
		case text[0] == '$':
			_, query, _ = strings.Cut(query, text)
		case !strings.ContainsAny(text, `-'"`):
			words = append(words, text)
		}
	}
	return ending.MatchString(toSavepoint.ReplaceAllString(strings.Join(words, " ")+" ", ""))
}
