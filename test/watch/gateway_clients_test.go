//go:build long

package watch

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// sese023 is the sample of the parser's tests, as Ada's instruction for today. It buys 250,000 for 248750.10.
func (m market) sese023(reference string, changes ...string) string {
	sample, err := os.ReadFile("../../internal/tools/iso20022/testdata/receive.xml")
	check(m.t, err)
	return strings.NewReplacer(append(changes, "2027-01-04", m.today, "2027-01-06", m.today, "OUR-1", reference)...).Replace(string(sample))
}

// Each client checks the certificate and its name against the firm's authority.
func stockClients(m market) {
	for _, tool := range []string{"curl", "grpcurl", "node", "java"} {
		need(m.t, tool) // A later skip would leave a side unmatched for the next part.
	}
	examples, _ := filepath.Abs("../../examples/gateway")
	m.admin(ada, "party", ada, "ADAADEF0", "70010000")
	m.admin(ada, "party", bob, "BOBBFRP0", "TEST00000000000BOB00")
	m.admin(ada, "party", "KORVANE", "KORVDEF0")
	buyer, seller := m.gatewayWith(ada, hung, "--tls-cert", "tls.pem", "--tls-key", "tls.key", "--iso-tolerance", "t2s"), m.gateway(bob)
	for _, reference := range []string{"CURL-1", "JAVA-1"} {
		check(m.t, os.WriteFile(filepath.Join(m.dir, reference+".xml"), []byte(m.sese023(reference)), 0o600))
	}
	curl := func(path string, args ...string) string {
		return m.tool("curl", append(args, "-sS", "--fail-with-body", "--cacert", "ca.pem", "-H", "Authorization: Bearer "+buyer.token, buyer.url+path)...)
	}
	grpcurl := func(request string, what ...string) string {
		return m.tool("grpcurl", append([]string{"-cacert", "ca.pem", "-H", "Authorization: Bearer " + seller.token, "-d", request, strings.TrimPrefix(seller.url, "https://")}, what...)...)
	}
	// The seller has booked ten euros more, which is within the tolerance.
	side := m.terms(ada, 250_000, "248760.10", fmt.Sprintf(`"settlementDate": %q`, m.today))

	m.has(curl("/openapi.json"), `"openapi"`, service+"/Instruct", "/iso20022")
	m.has(curl("/iso20022", "--data-binary", "@CURL-1.xml"), "head.001", "sese.024", "CMIS")
	m.has(grpcurl("", "list"), service, "grpc.health.v1.Health")
	await(m.t, "good health", func() bool { return strings.Contains(grpcurl("", "grpc.health.v1.Health/Check"), `"SERVING"`) })
	m.has(grpcurl(instruction("GRPC-1", "side", side), service+"/Instruct"), `"saved"`, "match-")
	await(m.t, "a sese.025", func() bool { return strings.Contains(curl("/iso20022?reference=CURL-1"), "sese.025") })
	await(m.t, "the seller's news", func() bool {
		return strings.Contains(grpcurl(`{"target": {"reference": "GRPC-1"}}`, service+"/Find"), `"settled"`)
	})
	m.has(curl("/iso20022", "--data-binary", "@CURL-1.xml"), "<Mtchd")

	node, java := need(m.t, "node"), need(m.t, "java")
	m.tool("keytool", strings.Fields("-importcert -noprompt -file ca.pem -keystore firm.p12 -storepass public")...)
	printed := make(chan string, 1)
	go func() {
		out, _ := m.run("env", "", "TOKEN="+seller.token, "NODE_EXTRA_CA_CERTS=ca.pem", node, examples+"/settle.mjs", seller.url, "NODE-1", side)
		printed <- out
	}()
	m.has(m.tool("timeout", fmt.Sprint(hung.Seconds()), "env", "TOKEN="+buyer.token, java, "-Djavax.net.ssl.trustStore=firm.p12", "-Djavax.net.ssl.trustStorePassword=public",
		examples+"/Settle.java", buyer.url, "JAVA-1", "JAVA-1.xml"), "sese.025", ">JAVA-1<", ">248760.10<", "BOBBFRP0")
	m.has(<-printed, "NODE-1: settled")
	await(m.t, "two payments, and no more", func() bool { return buyer.cash() == 1_000_000_00-2*248760_10 })

	buyer.answers("POST", "iso20022", m.sese023("ISO-2", "248750.10", "248750.105"), 422, "Rjctd", "SttlmAmt/Amt")
	buyer.answers("POST", "iso20022", m.sese023("CURL-1", "248750.10", "1.00"), 422, "REFE")
	buyer.answers("POST", "iso20022", strings.Repeat("<a>", 100_000), 422, "Rjctd")
	buyer.answers("GET", "iso20022?reference=ISO-2", "", 404, "UNKNOWN_REFERENCE")

	// An instruction on hold matches, and settles only once it is released.
	buyer.answers("POST", "iso20022", m.sese023("ISO-3", "<Ind>false", "<Ind>true", "248750.10", "5.00", "250000", "5"), 200, "CMIS")
	buyer.instruct("ISO-3-GO", "release", named("ISO-3"), "provisional NOT_SAVED")
	seller.instruct("ISO-3", "side", m.terms(ada, 5, "5.00", fmt.Sprintf(`"settlementDate": %q`, m.today)), "saved")
	m.has(buyer.comesTo("ISO-3", "carried").Why, "Ada holds it")
	buyer.answers("GET", "iso20022?reference=ISO-3", "", 200, "PREA")
	buyer.instruct("ISO-3-GO", "release", named("ISO-3"), "saved")
	buyer.comesTo("ISO-3", "settled")

	// The last word before the match stands, in whichever order they are repeated.
	held := m.terms(ada, 6, "6.00", inAWeek())
	buyer.instruct("HELD", "side", `{"hold": true, `+held[1:], "saved UNMATCHED")
	buyer.instruct("HELD-GO", "release", named("HELD"), "provisional NOT_SAVED")
	buyer.instruct("HELD-STOP", "hold", named("HELD"), "provisional NOT_SAVED")
	seller.instruct("HELD", "side", held, "saved")
	buyer.comesTo("HELD", "waiting")
	buyer.instruct("HELD-GO", "release", named("HELD"), "refused OVERTAKEN")
	buyer.instruct("HELD-STOP", "hold", named("HELD"), "saved")

	// A repeat that can no longer be read must not be taken for the end of what is saved.
	m.admin(ada, "party", bob, "BOBBDEF0")
	buyer.answers("POST", "iso20022", m.sese023("CURL-1"), 422, "REFE", "which stands")
}
