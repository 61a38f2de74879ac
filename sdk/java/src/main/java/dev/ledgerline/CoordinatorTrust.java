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
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * After the usual checks, keeps the token from a store node, which may share a coordinator's host.
 * A certificate that names no node at all is a proxy's.
 */
final class CoordinatorTrust extends X509ExtendedTrustManager {
  private final String host;
  private final X509ExtendedTrustManager usual;

  private CoordinatorTrust(String host, X509ExtendedTrustManager usual) {
    this.host = host;
    this.usual = usual;
  }

  /** Trusts the given authorities, or without any the system's, and those in the PEM text. */
  static CoordinatorTrust of(String host, List<Certificate> given, String added) {
    try {
      List<Certificate> all = new ArrayList<>(given);
      if (!added.isEmpty()) {
        all = new ArrayList<>(List.of(trusting(given).getAcceptedIssuers()));
        all.addAll(certificatesIn(added.strip()));
      }
      return new CoordinatorTrust(host, trusting(all));
    } catch (IOException | GeneralSecurityException failure) {
      throw new IllegalArgumentException("cannot use the authority: " + failure, failure);
    }
  }

  static List<Certificate> authoritiesIn(Path file) {
    try {
      // Latin-1 keeps every byte as it is.
      String saved = Files.readString(file, ISO_8859_1);
      // PEM is ASCII. This drops byte-order marks, and the zeros of UTF-16.
      String pem = saved.replaceAll("[^\\n\\r -~]", "");
      List<Certificate> found = certificatesIn(pem.contains("-----BEGIN") ? pem : saved);
      if (found.isEmpty()) {
        throw new CertificateException("there is no certificate in " + file);
      }
      return found;
    } catch (IOException | CertificateException failure) {
      throw new IllegalArgumentException("cannot read the authority: " + failure, failure);
    }
  }

  private static List<Certificate> certificatesIn(String bytes) throws CertificateException {
    InputStream input = new ByteArrayInputStream(bytes.getBytes(ISO_8859_1));
    return List.copyOf(CertificateFactory.getInstance("X.509").generateCertificates(input));
  }

  private static X509ExtendedTrustManager trusting(List<Certificate> authorities)
      throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    for (Certificate authority : authorities) {
      store.setCertificateEntry("authority-" + store.size(), authority);
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(authorities.isEmpty() ? null : store);
    return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
  }

  private static Stream<String> dnsNamesOf(X509Certificate leaf) throws CertificateException {
    Integer dnsName = 2;
    return Stream.ofNullable(leaf.getSubjectAlternativeNames())
        .flatMap(Collection::stream)
        .filter(name -> dnsName.equals(name.get(0)))
        .map(name -> canonical(name.get(1).toString()));
  }

  private static String canonical(String name) {
    return name.toLowerCase(Locale.ROOT).replaceFirst("\\.$", "");
  }

  /**
   * The JDK matches no name that has an underscore or a final dot, though {@code init} takes both.
   */
  private boolean namesUnusualHost(X509Certificate leaf) throws CertificateException {
    boolean isNamed = dnsNamesOf(leaf).anyMatch(canonical(host)::equals);
    if (host.contains("_") && !isNamed) {
      throw new CertificateException("its certificate is not for " + host);
    }
    return isNamed && (host.contains("_") || host.endsWith("."));
  }

  private static void refuseStoreNode(X509Certificate leaf) throws CertificateException {
    List<String> nodes =
        dnsNamesOf(leaf).filter(name -> name.endsWith(".ledgerline.internal")).toList();
    if (!nodes.isEmpty()
        && nodes.stream().noneMatch(name -> name.matches("coordinator(-[0-9]+)?\\..*"))) {
      throw new CertificateException("it has a store node's certificate");
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    if (namesUnusualHost(chain[0])) {
      usual.checkServerTrusted(chain, type);
    } else {
      usual.checkServerTrusted(chain, type, engine);
    }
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
