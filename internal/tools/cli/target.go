package cli

import (
	"errors"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"shoal/internal/tools/client"
	"shoal/internal/tools/client/trust"
	"shoal/internal/tools/local"
)

// targetFlags names the cluster that a command works on.
type targetFlags struct {
	dir, caFile string
	urls        []string
}

func addTargetFlags(command *cobra.Command) *targetFlags {
	t := new(targetFlags)
	command.Flags().StringVar(&t.dir, "cluster", "", "folder of a cluster that shoal local runs")
	command.Flags().StringArrayVar(&t.urls, "url", nil, "a node's address, as postgres://USER:PASSWORD@HOST:7400/shoal; may be repeated")
	command.Flags().StringVar(&t.caFile, "ca", "", "a `file` with the certificate that signed the nodes' own")
	return t
}

func (t *targetFlags) target() (client.Target, error) {
	if t.dir == "" && len(t.urls) == 0 {
		return nil, errors.New("name the cluster with --cluster DIR or --url postgres://USER:PASSWORD@HOST:7400/shoal")
	}
	if t.dir == "" {
		if slices.ContainsFunc(t.urls, func(url string) bool { return !strings.Contains(url, "://") && !strings.Contains(url, "=") }) {
			return nil, errors.New("--url has the form postgres://USER:PASSWORD@HOST:7400/shoal")
		}
		var target client.Target
		for _, url := range t.urls {
			target = append(target, trust.WithCA(url, t.caFile))
		}
		return target, nil
	}
	manifest, err := local.ReadManifest(t.dir)
	if err != nil {
		return nil, err
	}
	var target client.Target
	for _, node := range manifest.Nodes {
		target = append(target, node.SQLURL)
	}
	return target, nil
}

// run makes a command's RunE from work that needs the cluster.
func (t *targetFlags) run(work func(*cobra.Command, client.Target, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, args []string) error {
		target, err := t.target()
		if err != nil {
			return err
		}
		return work(command, target, args)
	}
}
