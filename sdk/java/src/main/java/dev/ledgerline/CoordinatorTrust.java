package dev.ledgerline;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * After the usual checks, keeps the token from a store node, which may share a coordinator's host.
 * A certificate that names no node at all is a proxy's.
 */
final class CoordinatorTrust extends X509ExtendedTrustManager {
  private final X509ExtendedTrustManager usual;

  private CoordinatorTrust(X509ExtendedTrustManager usual) {
    this.usual = usual;
  }

  /** Trusts the authorities in the file, or without one the system's. */
  static CoordinatorTrust of(Optional<Path> caFile) {
    try {
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(caFile.isPresent() ? authoritiesIn(caFile.get()) : null);
      return new CoordinatorTrust((X509ExtendedTrustManager) factory.getTrustManagers()[0]);
    } catch (IOException | GeneralSecurityException failure) {
      throw new IllegalArgumentException("cannot read the authority: " + failure, failure);
    }
  }

  private static KeyStore authoritiesIn(Path file) throws IOException, GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    // Latin-1 keeps every byte as it is. These three are UTF-8's byte-order mark.
    String bytes = Files.readString(file, ISO_8859_1).replace("\357\273\277", "");
    try (InputStream pem = new ByteArrayInputStream(bytes.getBytes(ISO_8859_1))) {
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        authorities.setCertificateEntry("authority-" + authorities.size(), certificate);
      }
    }
    if (authorities.size() == 0) {
      throw new CertificateException("there is no certificate in " + file);
    }
    return authorities;
  }

  private static void refuseStoreNode(X509Certificate leaf) throws CertificateException {
    List<String> nodes =
        Stream.ofNullable(leaf.getSubjectAlternativeNames())
            .flatMap(Collection::stream)
            .map(name -> name.get(1).toString().toLowerCase(Locale.ROOT))
            .filter(name -> name.endsWith(".ledgerline.internal"))
            .toList();
    if (!nodes.isEmpty()
        && nodes.stream().noneMatch(name -> name.matches("coordinator(-[0-9]+)?\\..*"))) {
      throw new CertificateException("it has a store node's certificate");
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    usual.checkServerTrusted(chain, type, engine);
    refuseStoreNode(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    usual.checkServerTrusted(chain, type, socket);
    refuseStoreNode(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    throw new CertificateException("there is no connection whose host could be checked");
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, type);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, type);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    throw new CertificateException("a client accepts no connections");
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return usual.getAcceptedIssuers();
  }
}
