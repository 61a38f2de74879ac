package ledgerline

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"net"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	pb "ledgerline/ledgerlinepb"
)

const defaultTimeout = 10 * time.Second

// Config says how to reach a cluster. Its zero value takes everything from the environment.
type Config struct {
	// URLs are the coordinators. Give them all, and any one may be down.
	// The default is LEDGERLINE_URLS, with commas, or else LEDGERLINE_URL.
	URLs []string
	// Token is for a secure cluster, and is never sent without TLS. The default is LEDGERLINE_TOKEN.
	Token string
	// CAFile holds the certificate authority to trust. The default is LEDGERLINE_CA.
	CAFile string
	// Timeout limits a call whose context has no deadline, resends included. The default is 10 s.
	Timeout time.Duration
}

// An endpoint is one coordinator, and how to call it.
type endpoint struct {
	address string
	usesTLS bool
	// authorities is nil for the system's.
	authorities *x509.CertPool
	token       string
	// If cluster is set, no other takes the calls. Likewise app.
	cluster, app string
	// learntFrom is nil if the address was given.
	learntFrom *pb.Coordinators
}

// trusted has the authorities of added hosts too, if the cluster has told of this coordinator.
func (e endpoint) trusted() *x509.CertPool {
	pool, added := e.authorities, e.learntFrom.GetAuthorities()
	if added == "" {
		return pool
	} else if pool == nil {
		pool, _ = x509.SystemCertPool()
	}
	pool = cmp.Or(pool, x509.NewCertPool()).Clone()
	pool.AppendCertsFromPEM([]byte(added))
	return pool
}

func (c Config) endpoints() ([]endpoint, error) {
	urls := c.URLs
	if len(urls) == 0 {
		listed := cmp.Or(os.Getenv("LEDGERLINE_URLS"), os.Getenv("LEDGERLINE_URL"))
		if listed == "" {
			return nil, errors.New("give the coordinators' URLs, or set LEDGERLINE_URLS")
		}
		urls = strings.Split(listed, ",")
	}
	token := strings.TrimSpace(cmp.Or(c.Token, os.Getenv("LEDGERLINE_TOKEN")))
	if strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return nil, errors.New("the token has characters that no token has")
	}
	caFile := cmp.Or(c.CAFile, os.Getenv("LEDGERLINE_CA"))
	authorities, err := authoritiesIn(caFile)
	if err != nil {
		return nil, err
	}
	hasCredentials := token != "" || caFile != ""
	var endpoints []endpoint
	for _, given := range urls {
		address, usesTLS, err := parseURL(strings.TrimSpace(given), hasCredentials)
		if err != nil {
			return nil, err
		}
		endpoints = append(endpoints, endpoint{address: address, usesTLS: usesTLS, authorities: authorities, token: token})
	}
	return endpoints, nil
}

func parseURL(given string, hasCredentials bool) (address string, usesTLS bool, err error) {
	whole := given
	if !strings.Contains(given, "://") {
		whole = "http://" + given
		if hasCredentials {
			whole = "https://" + given
		}
	}
	ports := map[string]string{"http": "80", "https": "443"}
	parsed, err := url.Parse(whole)
	if err != nil || ports[parsed.Scheme] == "" || parsed.Hostname() == "" || len(parsed.Path) > 1 {
		return "", false, fmt.Errorf("%q is not of the form https://HOST:PORT", given)
	}
	if hasCredentials && parsed.Scheme == "http" {
		return "", false, fmt.Errorf("a token or an authority needs https://, but the URL is %q", given)
	}
	port := cmp.Or(parsed.Port(), ports[parsed.Scheme])
	return net.JoinHostPort(parsed.Hostname(), port), parsed.Scheme == "https", nil
}

func authoritiesIn(caFile string) (*x509.CertPool, error) {
	if caFile == "" {
		return nil, nil
	}
	saved, err := os.ReadFile(caFile)
	if err != nil {
		return nil, err
	}
	// PEM is ASCII. This drops byte-order marks, and the zeros of UTF-16.
	pem, pool := slices.DeleteFunc(saved, func(b byte) bool { return b == 0 || b > '~' }), x509.NewCertPool()
	if !pool.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("there is no certificate in %s", caFile)
	}
	return pool, nil
}

var (
	nodeName        = regexp.MustCompile(`(?i)\.ledgerline\.internal$`)
	coordinatorName = regexp.MustCompile(`(?i)^coordinator(-[0-9]+)?\.(.*\.)?ledgerline\.internal$`)
)

// refuseStoreNode keeps the token from a store node, which may share a coordinator's host.
// A certificate that names no node at all is a proxy's.
func refuseStoreNode(state tls.ConnectionState) error {
	names := state.PeerCertificates[0].DNSNames
	if slices.ContainsFunc(names, nodeName.MatchString) &&
		!slices.ContainsFunc(names, coordinatorName.MatchString) {
		return errors.New("it has a store node's certificate")
	}
	return nil
}

// open starts a stream on a connection of its own, which lasts until ctx ends. A connection that
// has fallen silent may be dead without a word, so none is ever used for a second stream.
func (e endpoint) open(ctx context.Context, flow *inflow) (pb.Ledgerline_StreamClient, error) {
	ctx, service, err := e.connect(ctx, flow)
	if err != nil {
		return nil, err
	}
	return service.Stream(ctx, grpc.MaxCallRecvMsgSize(math.MaxInt32))
}

// connect makes a connection that lasts as long as ctx, and a context that bears the token.
func (e endpoint) connect(ctx context.Context, flow *inflow) (context.Context, pb.LedgerlineClient, error) {
	transport := insecure.NewCredentials()
	if e.usesTLS {
		transport = credentials.NewTLS(&tls.Config{RootCAs: e.trusted(), VerifyConnection: refuseStoreNode})
	}
	connection, err := grpc.NewClient("passthrough:///"+e.address,
		grpc.WithTransportCredentials(transport), grpc.WithContextDialer(flow.dial),
		grpc.WithNoProxy(), grpc.WithDisableRetry())
	if err != nil {
		return nil, nil, err
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	if e.token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+e.token)
	}
	if cluster := cmp.Or(e.cluster, e.learntFrom.GetCluster()); cluster != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "expected-cluster", cluster)
	}
	if e.app != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "ledgerline-app", e.app)
	}
	return ctx, pb.NewLedgerlineClient(connection), nil
}
