package dev.tarn.cli.node;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import dev.tarn.security.Keyring;
import dev.tarn.security.ReloadingContext;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;

/** TLS for the monitoring port. A certificate is optional in the handshake, since Kubernetes's probes have none. */
final class MonitoringTls extends HttpsConfigurator {
    private final Keyring keyring;

    MonitoringTls(Keyring keyring) {
        super(new ReloadingContext(keyring));
        this.keyring = keyring;
    }

    @Override
    public void configure(HttpsParameters connection) {
        SSLParameters parameters = keyring.keys().context().getDefaultSSLParameters();
        parameters.setWantClientAuth(true);
        connection.setSSLParameters(parameters);
    }

    /** Whether the caller showed the certificate of a node or of any user. */
    boolean knows(HttpExchange exchange) {
        try {
            return keyring.keys()
                    .holderOf((X509Certificate)
                            ((HttpsExchange) exchange).getSSLSession().getPeerCertificates()[0])
                    .isPresent();
        } catch (SSLPeerUnverifiedException e) {
            return false;
        }
    }

    long expirySeconds() {
        return keyring.keys().own().certificate().getNotAfter().toInstant().getEpochSecond();
    }
}
