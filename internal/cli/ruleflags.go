package cli

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"unicode/utf8"

	"harborline.example/tidemark/internal/role/gateway"
)

// ruleFlags are a gateway's settings for alerts.
type ruleFlags struct {
	AlertmanagerURL []webAddress    `group:"Alerts" name:"alertmanager-url" placeholder:"URL" help:"An Alertmanager, such as http://localhost:9093. Give each one of a cluster, and the same to every gateway."`
	ExternalURL     webAddress      `group:"Alerts" name:"external-url" placeholder:"URL" help:"Where people reach the status page, for the links in alerts. The default is the gateway's own address."`
	ExternalLabel   []externalLabel `group:"Alerts" placeholder:"NAME=VALUE" help:"A label for every alert that is sent and lacks it, like Prometheus' external_labels."`
}

func (f ruleFlags) rules() gateway.RulesConfig {
	cfg := gateway.RulesConfig{ExternalURL: f.ExternalURL.parsed, ExternalLabels: map[string]string{}}
	for _, a := range f.AlertmanagerURL {
		cfg.Alertmanagers = append(cfg.Alertmanagers, a.parsed)
	}
	for _, l := range f.ExternalLabel {
		cfg.ExternalLabels[l.name] = l.value
	}
	return cfg
}

// ruleEnvironment passes the flags on to a child. A URL may hold a password, so it stays off the command line.
func (f ruleFlags) ruleEnvironment(defaultURL string) []string {
	escape := strings.NewReplacer(",", `\,`).Replace
	var urls, labels []string
	for _, a := range f.AlertmanagerURL {
		urls = append(urls, escape(a.text))
	}
	for _, l := range f.ExternalLabel {
		labels = append(labels, escape(l.name+"="+l.value))
	}
	return []string{
		"TIDEMARK_ALERTMANAGER_URL=" + strings.Join(urls, ","),
		"TIDEMARK_EXTERNAL_LABEL=" + strings.Join(labels, ","),
		"TIDEMARK_EXTERNAL_URL=" + cmp.Or(f.ExternalURL.text, defaultURL),
	}
}

// webAddress is an HTTP or HTTPS URL.
type webAddress struct {
	text   string
	parsed *url.URL
}

func (a *webAddress) UnmarshalText(text []byte) (err error) {
	a.text = strings.TrimSpace(string(text))
	a.parsed, err = url.Parse(a.text)
	isHTTP := strings.HasPrefix(a.text, "http://") || strings.HasPrefix(a.text, "https://")
	if err != nil || !isHTTP || a.parsed.Hostname() == "" {
		return errors.New("it is not a URL like http://HOST:PORT") // The text may hold a password.
	}
	return nil
}

type externalLabel struct{ name, value string }

func (l *externalLabel) UnmarshalText(text []byte) error {
	l.name, l.value, _ = strings.Cut(string(text), "=")
	if l.name == "" || l.value == "" || !utf8.Valid(text) {
		return fmt.Errorf("%q is not NAME=VALUE", text)
	}
	return nil
}
