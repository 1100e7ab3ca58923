package cli

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"shoal/internal/tools/bench"
	"shoal/internal/tools/bench/client"
	operator "shoal/internal/tools/client"
	"shoal/internal/tools/local"
)

// storeFlags name a cluster for the commands that use all its nodes, by SQL and by HTTP.
type storeFlags struct {
	*targetFlags
	token    string
	httpURLs []string
}

func addStoreFlags(command *cobra.Command) *storeFlags {
	o, flags := &storeFlags{targetFlags: addTargetFlags(command)}, command.Flags()
	flags.StringArrayVar(&o.httpURLs, "http-url", nil, "the HTTP `URL` of each --url; without any, all nodes are looked up")
	flags.StringVar(&o.token, "token", "", "a `token` that may write")
	return o
}

func (o *storeFlags) given() bool { return o.dir != "" || len(o.urls) > 0 }

func (o *storeFlags) nodes(ctx context.Context) (client.Target, []bench.Process, error) {
	target := client.Target{Token: o.token, CAFile: o.caFile, SettlePassword: operator.SettlePassword}
	switch {
	case o.dir != "":
		manifest, err := local.ReadManifest(o.dir)
		if err != nil {
			return target, nil, err
		}
		target, processes := bench.TargetOf(bench.Running(manifest))
		target.SettlePassword = operator.SettlePassword
		return target, processes, nil
	case o.token == "":
		return target, nil, errors.New("--url needs --token, with which the gateways write")
	case len(o.httpURLs) == 0:
		target.Nodes, target.Discovered = []client.Node{{SQLURL: o.urls[0]}}, true
		var err error
		if target.Nodes, err = client.Discover(ctx, target); err != nil {
			return target, nil, err
		}
		return target, nil, client.CheckCertificates(ctx, target)
	case len(o.httpURLs) != len(o.urls):
		return target, nil, errors.New("give one --http-url for each --url, or none")
	}
	for i, url := range o.urls {
		target.Nodes = append(target.Nodes, client.Node{SQLURL: url, HTTPURL: strings.TrimSuffix(o.httpURLs[i], "/")})
	}
	return target, nil, client.CheckCertificates(ctx, target)
}
