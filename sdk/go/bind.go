package ledgerline

import (
	"context"
	"errors"
	"strings"
)

// Bind returns the name of the cluster that answers now, and a new client whose calls only that
// cluster takes, and only as those of app. Another cluster, or another application's token, would
// call any id cancelled. It dates no id ahead of the cluster, however fast this machine's clock is.
// The caller closes it.
func (c *Client) Bind(ctx context.Context, app string) (string, *Client, error) {
	isBad := func(it rune) bool { return it < '!' || it > '~' }
	if given, _ := c.dispatcher.known(); strings.ContainsFunc(app, isBad) || app == "" && given[0].token != "" {
		return "", nil, errors.New("ledgerline: give the token's application, or set LEDGERLINE_APP")
	}
	if err := c.checkClock(ctx, c.deadline(ctx)); err != nil {
		return "", nil, err
	}
	endpoints, told := c.dispatcher.known()
	cluster := told.GetCluster()
	if cluster == "" {
		return "", nil, &UnavailableError{errors.New("no coordinator has named its cluster")}
	}
	for at := range endpoints {
		endpoints[at].cluster, endpoints[at].app = cluster, app
	}
	bound := &Client{startDispatcher(endpoints, told), c.timeout}
	if err := bound.checkClock(ctx, c.deadline(ctx)); err != nil {
		return "", nil, errors.Join(err, bound.Close())
	}
	return cluster, bound, nil
}
