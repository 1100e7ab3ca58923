package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"shoal/internal/tools/kafka"
)

type kafkaFlags struct {
	kafka.Config
	bridgeFlags
	usesTLS bool
}

func newKafkaCommand() *cobra.Command {
	var f kafkaFlags
	command := &cobra.Command{
		Use:   "kafka",
		Short: "Consume Kafka topics, and save their records",
		Long: `Consumes Kafka topics in a consumer group, and saves their JSON or line protocol records until it
is stopped. It commits an offset only once all before it are saved. Readings that are in doubt
are in rejected_readings, and records that it cannot read are in rejected_text_readings.`,
		Example: `  shoal kafka --cluster ./cluster --broker localhost:9092 --topic telemetry --record-key '{plant}/{line}/{device}'
  SHOAL_TOKEN=... shoal kafka --url https://db1:7401 --ca ca.crt --broker k1:9093,k2:9093 --broker-tls --topic 'plants.{plant}' --format line`,
		Args: cobra.NoArgs,
		RunE: f.run,
	}
	flags := command.Flags()
	flags.StringSliceVar(&f.Brokers.Addresses, "broker", nil, "some brokers' addresses, as `HOST:9092`; may be repeated")
	flags.StringSliceVar(&f.Topics, "topic", nil, "a topic's `name`, which may have {plant}, {line}, {device}, {sensor} and *; may be repeated")
	flags.StringVar(&f.RecordKey, "record-key", "", "the `pattern` of the records' keys, as in {plant}/{line}/{device}, or * if they mean nothing")
	flags.StringVar(&f.Format, "format", "json", "json or line")
	flags.StringVar(&f.Group, "group", "", "the consumer group (default one of this cluster, --table and --topic)")
	// --broker-tls encrypts records and passwords; that has no gain to measure. It is off because an address does not say whether its
	// listener has TLS. Turn it on for one whose certificate the system trusts. See journal/switches.md.
	flags.BoolVar(&f.usesTLS, "broker-tls", false, "use TLS to the brokers, as --broker-ca and --broker-cert do too")
	flags.StringVar(&f.Brokers.Mechanism, "sasl", "scram-sha-512", "how --broker-user logs in: plain, scram-sha-256 or scram-sha-512")
	f.addTo(flags, &f.Settings)
	requireFlags(command, "broker", "topic")
	return command
}

func (f *kafkaFlags) run(command *cobra.Command, _ []string) error {
	if err := errors.Join(f.parseBrokers(), f.parse(command, &f.Settings)); err != nil {
		return err
	}
	counts, err := kafka.Run(command.Context(), f.Config)
	fmt.Fprintln(command.OutOrStdout(), counts)
	return err
}

func (f *kafkaFlags) parseBrokers() error {
	b := &f.Brokers
	for i, address := range b.Addresses {
		b.Addresses[i] = strings.TrimSpace(address)
	}
	if len(b.Addresses) == 0 || slices.ContainsFunc(b.Addresses, func(address string) bool { return address == "" || strings.ContainsAny(address, "/@") }) {
		return errors.New("--broker has the form HOST:9092; for TLS add --broker-tls, and for a login --broker-user")
	}
	if b.User, b.Password, b.Mechanism = f.user, f.password, strings.ToLower(b.Mechanism); b.User == "" && b.Password != "" {
		return errors.New("a password for the broker needs --broker-user")
	}
	if !f.usesTLS && f.brokerCA+f.certificate == "" {
		return nil
	}
	b.TLS = f.brokerTLS
	_, err := b.TLS()
	return err
}
