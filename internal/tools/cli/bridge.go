package cli

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"shoal/internal/server/lineproto"
	"shoal/internal/tools/bridge"
	"shoal/internal/tools/importer"
	"shoal/internal/tools/local"
	"shoal/internal/tools/naming"
)

// bridgeFlags are those of every command that takes messages from a broker.
type bridgeFlags struct {
	user, password, brokerCA, certificate, key string
	dir, ca, precision, zone                   string
}

func (f *bridgeFlags) addTo(flags *pflag.FlagSet, s *bridge.Settings) {
	flags.StringVar(&s.Table, "table", importer.DefaultTable, "table of the messages that are not line protocol")
	for part, name := range naming.Parts[:3] {
		flags.StringVar(&s.Names[part], name, "", "the "+name+" of messages that give none")
	}
	flags.StringToStringVar(&s.Keys.Named, "key", nil, "JSON's key for plant, line, device, sensor, ts, value or quality, as in ts=when; may be repeated")
	flags.StringSliceVar(&s.Keys.Sensors, "sensor-keys", nil, "JSON's `keys` that are readings, whatever they are called")
	flags.StringSliceVar(&s.Keys.Ignored, "ignore", nil, "JSON's `keys` to leave out")
	flags.StringVar(&f.precision, "precision", "ns", "unit of line protocol's timestamps: ns, us, ms or s")
	flags.StringVar(&f.zone, "time-zone", "", "zone of JSON's times that name none, such as Europe/Berlin")
	// --keep-unreadable lets a command get past a queue that starts with nothing but unreadable messages; that has no gain to measure. It is off
	// because a wrong flag would then empty the queue. Turn it on when the log names it and the flags are right. See journal/unreadable-messages.md.
	flags.BoolVar(&s.KeepsUnreadable, "keep-unreadable", false, "move unreadable messages to rejected_text_readings, though none has been read with these flags yet")
	flags.StringVar(&f.user, "broker-user", "", "user at the broker")
	flags.StringVar(&f.password, "broker-password", "", "that user's password; better given as SHOAL_BROKER_PASSWORD")
	flags.StringVar(&f.brokerCA, "broker-ca", "", "a `file` with the certificate that signed the broker's own")
	flags.StringVar(&f.certificate, "broker-cert", "", "a `file` with a certificate to show to the broker")
	flags.StringVar(&f.key, "broker-key", "", "a `file` with that certificate's key")
	flags.StringVar(&f.dir, "cluster", "", "folder of a cluster that shoal local runs")
	flags.StringArrayVar(&s.Cluster.URLs, "url", nil, "a node's HTTP address, as https://HOST:7401; may be repeated")
	flags.StringVar(&s.Cluster.Token, "token", "", "a token with the role ingest; better given as SHOAL_TOKEN")
	flags.StringVar(&f.ca, "ca", "", "a `file` with the certificate that signed the nodes' own")
}

func (f *bridgeFlags) parse(command *cobra.Command, s *bridge.Settings) (err error) {
	if f.zone != "" {
		if s.Zone, err = importer.ParseZone(f.zone); err != nil {
			return err
		}
	}
	precision, err := lineproto.ParsePrecision(f.precision)
	if err != nil {
		return err
	}
	s.Precision, s.Log = time.Duration(precision), slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	return f.parseCluster(s)
}

func (f *bridgeFlags) brokerTLS() (config *tls.Config, err error) {
	if config, err = trusting(f.brokerCA); err == nil && f.certificate != "" {
		config.Certificates = make([]tls.Certificate, 1)
		config.Certificates[0], err = tls.LoadX509KeyPair(f.certificate, cmp.Or(f.key, f.certificate))
	}
	return config, err
}

func (f *bridgeFlags) parseCluster(s *bridge.Settings) (err error) {
	if f.dir != "" {
		manifest, err := local.ReadManifest(f.dir)
		if err != nil {
			return err
		}
		for _, node := range manifest.Nodes {
			s.Cluster.URLs = append(s.Cluster.URLs, node.HTTPURL)
		}
		s.Cluster.Token, f.ca = cmp.Or(s.Cluster.Token, manifest.Token), cmp.Or(f.ca, manifest.CA)
	}
	isOther := func(address string) bool {
		return !strings.HasPrefix(address, "http://") && !strings.HasPrefix(address, "https://")
	}
	if len(s.Cluster.URLs) == 0 || slices.ContainsFunc(s.Cluster.URLs, isOther) {
		return errors.New("name the cluster with --cluster DIR, or its nodes' HTTP ports with --url https://HOST:7401 and --token")
	}
	s.Cluster.TLS = func() (*tls.Config, error) { return trusting(f.ca) }
	_, err = s.Cluster.TLS()
	return err
}

// trusting returns a configuration that trusts the certificates in a file, or with no file the system's.
func trusting(file string) (*tls.Config, error) {
	if file == "" {
		return new(tls.Config), nil
	}
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	text, err := os.ReadFile(file)
	if err == nil && !config.RootCAs.AppendCertsFromPEM(text) {
		err = fmt.Errorf("%s holds no certificate", file)
	}
	return config, err
}
