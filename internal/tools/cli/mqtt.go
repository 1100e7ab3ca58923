package cli

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"shoal/internal/tools/mqtt"
)

type mqttFlags struct {
	mqtt.Config
	bridgeFlags
	broker string
}

func newMQTTCommand() *cobra.Command {
	var f mqttFlags
	command := &cobra.Command{
		Use:   "mqtt",
		Short: "Subscribe to an MQTT broker, and save its messages",
		Long: `Subscribes to an MQTT 5 or 3.1.1 broker, and saves its JSON, line protocol or Sparkplug B messages
until it is stopped. It acknowledges a message only once that is saved. Readings that are in
doubt are in rejected_readings, and messages that it cannot read are in rejected_text_readings.`,
		Example: `  shoal mqtt --cluster ./cluster --broker mqtt://localhost --topic 'plants/{plant}/{line}/{device}' --format json
  SHOAL_TOKEN=... shoal mqtt --url https://db1:7401 --url https://db2:7401 --ca ca.crt --broker mqtts://broker --format sparkplug`,
		Args: cobra.NoArgs,
		RunE: f.run,
	}
	flags := command.Flags()
	flags.StringVar(&f.broker, "broker", "", "the broker's address, as mqtt://HOST:1883 or mqtts://HOST:8883")
	flags.StringArrayVar(&f.Topics, "topic", nil, "a filter, which may have {plant}, {line}, {device} and {sensor}; may be repeated (default spBv1.0/# for Sparkplug)")
	flags.StringVar(&f.Format, "format", "json", "json, line or sparkplug")
	flags.StringVar(&f.ClientID, "client-id", "", "name of the session in which the broker keeps messages (default the last one with these topics)")
	flags.StringVar(&f.StateDir, "state-dir", "", "`folder` in which to remember the session and Sparkplug's metrics (default ~/.local/state/shoal/mqtt)")
	// --allow-qos-0 serves a broker that cannot keep messages; that has no gain to measure. It is off because each outage then loses
	// readings. Turn it on when a refusal names it and gaps are acceptable. See journal/bugs/a-subscription-of-qos-0-was-taken-in-silence.md.
	flags.BoolVar(&f.AllowsQoS0, "allow-qos-0", false, "go on if the broker grants only QoS 0 or keeps no session, with which messages can be lost")
	flags.StringVar(&f.HostID, "host-id", "shoal", "the primary host's id, as Sparkplug's edge nodes know it")
	f.addTo(flags, &f.Settings)
	requireFlags(command, "broker")
	return command
}

func (f *mqttFlags) run(command *cobra.Command, _ []string) error {
	if err := errors.Join(f.parseBroker(), f.parse(command, &f.Settings)); err != nil {
		return err
	}
	if f.Format == "sparkplug" && f.Topics == nil {
		f.Topics = []string{"spBv1.0/#"}
	} else if f.Topics == nil {
		return errors.New("name the topics, as in --topic 'plants/{plant}/{line}/{device}'")
	}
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
	f.BrokerTLS = f.brokerTLS
	_, err = f.BrokerTLS()
	return err
}
