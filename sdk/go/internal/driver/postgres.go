package main

import (
	"context"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5"

	"ledgerline"
	"ledgerline/postgres"
)

func withSQL(ctx context.Context, client *ledgerline.Client, r request) (answer, error) {
	both, err := postgres.New(ctx, client, "")
	if err != nil {
		return nil, err
	}
	defer both.Close()
	conn, err := pgx.Connect(ctx, r.DSN)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	var options postgres.Options
	if r.ID != nil {
		options.ID = *r.ID
	}
	if r.Finisher != "" {
		if options.Finisher, err = pgx.Connect(ctx, r.Finisher); err != nil {
			return nil, err
		}
		defer options.Finisher.Close(ctx)
	}
	var late []func() error
	committed, err := both.Transact(ctx, conn, options, func(tx pgx.Tx) ([]ledgerline.Op, error) {
		for _, step := range r.SQL {
			run := func() error { return runSQL(ctx, conn, tx, strings.TrimSuffix(step, "|late")) }
			if strings.HasSuffix(step, "|late") {
				late = append(late, run)
			} else if err := run(); err != nil && r.Key != "hide" {
				return nil, err
			}
		}
		return ops(r), nil
	})
	if len(late) > 0 {
		_, _ = conn.Exec(ctx, "BEGIN")
		for _, run := range late {
			_ = run()
		}
		_, _ = conn.Exec(ctx, "COMMIT")
	}
	if errors.Is(err, postgres.ErrPending) {
		return answer{"outcome": "pending"}, nil
	} else if errors.Is(err, postgres.ErrLost) {
		return answer{"outcome": "lost"}, nil
	}
	return outcome(committed, err)
}

func runSQL(ctx context.Context, conn *pgx.Conn, tx pgx.Tx, step string) (err error) {
	switch statement, way, _ := strings.Cut(step, "|"); way {
	case "method":
		if statement == "COMMIT" {
			return tx.Commit(ctx)
		}
		return tx.Rollback(ctx)
	case "query":
		rows, _ := tx.Query(ctx, statement)
		rows.Close()
		return rows.Err()
	case "batch":
		var batch pgx.Batch
		batch.Queue(statement)
		return tx.SendBatch(ctx, &batch).Close()
	case "nested":
		return pgx.BeginFunc(ctx, tx, func(tx pgx.Tx) error { return runSQL(ctx, conn, tx, statement) })
	case "around":
		_, err = tx.Conn().Exec(ctx, statement)
	case "raw":
		_, err = conn.Exec(ctx, statement)
	default:
		_, err = tx.Exec(ctx, statement)
	}
	return err
}
