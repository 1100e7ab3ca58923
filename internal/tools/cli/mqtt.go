package cli

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"shoal/internal/server/lineproto"
	"shoal/internal/tools/importer"
	"shoal/internal/tools/local"
	"shoal/internal/tools/mqtt"
	"shoal/internal/tools/naming"
)

type mqttFlags struct {
	mqtt.Config
	broker, user, password, brokerCA, certificate, key string
	dir, ca, precision, zone                           string
}

func newMQTTCommand() *cobra.Command {
	var f mqttFlags
	command := &cobra.Command{
		Use:   "mqtt",
		Short: "Subscribe to an MQTT broker, and save its messages",
		Long: `Subscribes to an MQTT 5 or 3.1.1 broker, and saves its JSON, line protocol or Sparkplug B messages
until it is stopped. It acknowledges a message only once that is saved. Readings that are in
doubt are in rejected_readings, and what it cannot read is in shoal.refused_lines.`,
		Example: `  shoal mqtt --cluster ./cluster --broker mqtt://localhost --topic 'plants/{plant}/{line}/{device}' --format json
  SHOAL_TOKEN=... shoal mqtt --url https://db1:7401 --url https://db2:7401 --ca ca.crt --broker mqtts://broker --format sparkplug`,
		Args: cobra.NoArgs,
		RunE: f.run,
	}
	flags := command.Flags()
	flags.StringVar(&f.broker, "broker", "", "the broker's address, as mqtt://HOST:1883 or mqtts://HOST:8883")
	flags.StringArrayVar(&f.Topics, "topic", nil, "a filter, which may have {plant}, {line}, {device} and {sensor}; may be repeated (default spBv1.0/# for Sparkplug)")
	flags.StringVar(&f.Format, "format", "json", "json, line or sparkplug")
	flags.StringVar(&f.Table, "table", importer.DefaultTable, "table that JSON and Sparkplug go to")
	for part, name := range naming.Parts[:3] {
		flags.StringVar(&f.Names[part], name, "", "the "+name+" of messages that give none")
	}
	flags.StringToStringVar(&f.Keys.Named, "key", nil, "JSON's key for plant, line, device, sensor, ts, value or quality, as in ts=when; may be repeated")
	flags.StringSliceVar(&f.Keys.Sensors, "sensor-keys", nil, "JSON's `keys` that are readings, whatever they are called")
	flags.StringSliceVar(&f.Keys.Ignored, "ignore", nil, "JSON's `keys` to leave out")
	flags.StringVar(&f.precision, "precision", "ns", "unit of line protocol's timestamps: ns, us, ms or s")
	flags.StringVar(&f.zone, "time-zone", "", "zone of JSON's times that name none, such as Europe/Berlin")
	flags.StringVar(&f.ClientID, "client-id", "", "name of the session in which the broker keeps messages (default the last one with these topics)")
	flags.StringVar(&f.StateDir, "state-dir", "", "`folder` in which to remember the session and Sparkplug's metrics (default ~/.local/state/shoal/mqtt)")
	flags.BoolVar(&f.AllowsQoS0, "allow-qos-0", false, "go on if the broker grants only QoS 0 or keeps no session, with which messages can be lost")
	flags.StringVar(&f.HostID, "host-id", "shoal", "the primary host's id, as Sparkplug's edge nodes know it")
	flags.StringVar(&f.user, "broker-user", "", "user at the broker")
	flags.StringVar(&f.password, "broker-password", "", "that user's password; better given as SHOAL_BROKER_PASSWORD")
	flags.StringVar(&f.brokerCA, "broker-ca", "", "a `file` with the certificate that signed the broker's own")
	flags.StringVar(&f.certificate, "broker-cert", "", "a `file` with a certificate to show to the broker")
	flags.StringVar(&f.key, "broker-key", "", "a `file` with that certificate's key")
	flags.StringVar(&f.dir, "cluster", "", "folder of a cluster that shoal local runs")
	flags.StringArrayVar(&f.Cluster.URLs, "url", nil, "a node's HTTP address, as https://HOST:7401; may be repeated")
	flags.StringVar(&f.Cluster.Token, "token", "", "a token with the role ingest; better given as SHOAL_TOKEN")
	flags.StringVar(&f.ca, "ca", "", "a `file` with the certificate that signed the nodes' own")
	requireFlags(command, "broker")
	return command
}

func (f *mqttFlags) run(command *cobra.Command, _ []string) (err error) {
	if err := errors.Join(f.parseBroker(), f.parseCluster()); err != nil {
		return err
	}
	if f.Format == "sparkplug" && f.Topics == nil {
		f.Topics = []string{"spBv1.0/#"}
	} else if f.Topics == nil {
		return errors.New("name the topics, as in --topic 'plants/{plant}/{line}/{device}'")
	}
	if f.zone != "" {
		if f.Zone, err = importer.ParseZone(f.zone); err != nil {
			return err
		}
	}
	precision, err := lineproto.ParsePrecision(f.precision)
	if err != nil {
		return err
	}
	f.Precision, f.Log = time.Duration(precision), slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	if f.StateDir == "" {
		f.StateDir = defaultStateDir()
	}
	counts, err := mqtt.Run(command.Context(), f.Config)
	fmt.Fprintln(command.OutOrStdout(), counts)
	return err
}

func (f *mqttFlags) parseBroker() (err error) {
	if !strings.Contains(f.broker, "://") {
		f.broker = "mqtt://" + f.broker
	}
	if f.Broker, err = url.Parse(f.broker); err != nil || f.Broker.Hostname() == "" {
		return errors.New("--broker has the form mqtt://HOST:1883 or mqtts://HOST:8883")
	}
	if f.user != "" || f.password != "" {
		f.Broker.User = url.UserPassword(cmp.Or(f.user, f.Broker.User.Username()), f.password)
	}
	if f.brokerCA+f.certificate != "" && (f.Broker.Scheme == "mqtt" || f.Broker.Scheme == "tcp") {
		return errors.New("certificates are for a --broker that starts with mqtts://")
	}
	f.BrokerTLS = func() (config *tls.Config, err error) {
		if config, err = trusting(f.brokerCA); err == nil && f.certificate != "" {
			config.Certificates = make([]tls.Certificate, 1)
			config.Certificates[0], err = tls.LoadX509KeyPair(f.certificate, cmp.Or(f.key, f.certificate))
		}
		return config, err
	}
	_, err = f.BrokerTLS()
	return err
}

func (f *mqttFlags) parseCluster() (err error) {
	if f.dir != "" {
		manifest, err := local.ReadManifest(f.dir)
		if err != nil {
			return err
		}
		for _, node := range manifest.Nodes {
			f.Cluster.URLs = append(f.Cluster.URLs, node.HTTPURL)
		}
		f.Cluster.Token, f.ca = cmp.Or(f.Cluster.Token, manifest.Token), cmp.Or(f.ca, manifest.CA)
	}
	isOther := func(address string) bool {
		return !strings.HasPrefix(address, "http://") && !strings.HasPrefix(address, "https://")
	}
	if len(f.Cluster.URLs) == 0 || slices.ContainsFunc(f.Cluster.URLs, isOther) {
		return errors.New("name the cluster with --cluster DIR, or its nodes' HTTP ports with --url https://HOST:7401 and --token")
	}
	f.Cluster.TLS = func() (*tls.Config, error) { return trusting(f.ca) }
	_, err = f.Cluster.TLS()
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
