package main

import (
	"context"
	"errors"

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
	committed, err := both.Transact(ctx, conn, options, func(conn *pgx.Conn) ([]ledgerline.Op, error) {
		for _, statement := range r.SQL {
			if _, err := conn.Exec(ctx, statement); err != nil && r.Key != "hide" {
				return nil, err
			}
		}
		return ops(r), nil
	})
	if errors.Is(err, postgres.ErrPending) {
		return answer{"outcome": "pending"}, nil
	} else if errors.Is(err, postgres.ErrLost) {
		return answer{"outcome": "lost"}, nil
	}
	return outcome(committed, err)
}
