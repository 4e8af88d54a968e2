package io.docfed.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.InetAddresses;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Collectors;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/** Issues the certificates of a cluster's machines. */
public final class CertificateAuthority {
  private static final Duration VALIDITY_PERIOD = Duration.ofDays(825);
  private static final Duration AUTHORITY_VALIDITY_PERIOD = Duration.ofDays(20 * 365);
  private static final Duration CLOCK_TOLERANCE = Duration.ofDays(1);
  private static final int SERIAL_BITS = 127;
  private static final X500Name NAME = new X500Name("CN=docfed cluster authority");

  /** A certificate and its PKCS #8 key, as PEM text. */
  public record HostCertificate(String certificate, String privateKey) {
    @Override
    public String toString() {
      return certificate;
    }
  }

  private final SecureRandom random = new SecureRandom();
  private final KeyPair keys;
  private final X500Name name;
  private final String certificate;

  /**
   * Loads the authority that owns {@code keyText}, among those in {@code trustedText}. Both are
   * PEM.
   */
  public CertificateAuthority(String trustedText, String keyText)
      throws IOException, GeneralSecurityException {
    PemObject pem = new PemReader(new StringReader(keyText)).readPemObject();
    if (pem == null || !pem.getType().equals("PRIVATE KEY")) {
      throw new GeneralSecurityException("the authority's key is not an unencrypted PKCS #8 key");
    }
    PrivateKey key =
        new JcaPEMKeyConverter().getPrivateKey(PrivateKeyInfo.getInstance(pem.getContent()));
    X509Certificate own = findOwner(parseCertificates(trustedText), key);
    keys = new KeyPair(own.getPublicKey(), key);
    name = X500Name.getInstance(own.getSubjectX500Principal().getEncoded());
    certificate = formatPem("CERTIFICATE", own.getEncoded());
  }

  /** Creates a new authority. */
  public CertificateAuthority() throws IOException, GeneralSecurityException {
    keys = generateKeys();
    name = NAME;
    certificate =
        sign(
            beginCertificate(NAME, keys.getPublic(), AUTHORITY_VALIDITY_PERIOD)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
  }

  /** Returns the authority's own certificate, which nodes and clients trust, as PEM text. */
  public String getCertificate() {
    return certificate;
  }

  /** Issues a server and client certificate for the given host names or IP addresses. */
  public HostCertificate issueCertificate(List<String> hosts)
      throws IOException, GeneralSecurityException {
    KeyPair hostKeys = generateKeys();
    return new HostCertificate(
        issueCertificate(hosts, hostKeys.getPublic()),
        formatPem("PRIVATE KEY", hostKeys.getPrivate().getEncoded()));
  }

  /** Returns the authority's key as PEM text. Whoever has it can add a machine to the cluster. */
  public String getPrivateKey() throws IOException {
    return formatPem("PRIVATE KEY", keys.getPrivate().getEncoded());
  }

  /** Issues a certificate for {@code host} with the key of {@code presentText}. */
  public String renewCertificate(String host, String presentText)
      throws IOException, GeneralSecurityException {
    return issueCertificate(
        List.of(host), parseCertificates(presentText).getFirst().getPublicKey());
  }

  /**
   * Throws unless {@code renewedText} is valid now, trusted, and has the present certificate's key.
   */
  public static void checkRenewal(String presentText, String renewedText, String trustedText)
      throws GeneralSecurityException {
    X509Certificate renewed = parseCertificates(renewedText).getFirst();
    if (!renewed.getPublicKey().equals(parseCertificates(presentText).getFirst().getPublicKey())) {
      throw new GeneralSecurityException("it is for another key");
    }
    PKIXParameters parameters =
        new PKIXParameters(
            parseCertificates(trustedText).stream()
                .map(trusted -> new TrustAnchor(trusted, null))
                .collect(Collectors.toSet()));
    parameters.setRevocationEnabled(false);
    CertPathValidator.getInstance("PKIX")
        .validate(
            CertificateFactory.getInstance("X.509").generateCertPath(List.of(renewed)), parameters);
  }

  private static List<X509Certificate> parseCertificates(String text)
      throws GeneralSecurityException {
    List<X509Certificate> certificates =
        CertificateFactory.getInstance("X.509")
            .generateCertificates(new ByteArrayInputStream(text.getBytes(UTF_8)))
            .stream()
            .map(X509Certificate.class::cast)
            .toList();
    if (certificates.isEmpty()) {
      throw new GeneralSecurityException("the text has no certificate");
    }
    return certificates;
  }

  private static X509Certificate findOwner(List<X509Certificate> candidates, PrivateKey key)
      throws GeneralSecurityException {
    Signature signature = Signature.getInstance(getSignatureAlgorithm(key));
    signature.initSign(key);
    byte[] proof = signature.sign();
    for (X509Certificate candidate : candidates) {
      if (getSignatureAlgorithm(candidate.getPublicKey()).equals(signature.getAlgorithm())) {
        Signature verifier = Signature.getInstance(signature.getAlgorithm());
        verifier.initVerify(candidate.getPublicKey());
        if (verifier.verify(proof)) {
          return candidate;
        }
      }
    }
    throw new GeneralSecurityException("the key belongs to none of the trusted authorities");
  }

  private static String getSignatureAlgorithm(Key key) {
    return key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA";
  }

  private String issueCertificate(List<String> hosts, PublicKey key)
      throws IOException, GeneralSecurityException {
    GeneralName[] names =
        hosts.stream()
            .map(
                host ->
                    new GeneralName(
                        InetAddresses.isInetAddress(host)
                            ? GeneralName.iPAddress
                            : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder builder =
        beginCertificate(new X500Name("CN=docfed host"), key, VALIDITY_PERIOD)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    return sign(builder);
  }

  private X509v3CertificateBuilder beginCertificate(
      X500Name subject, PublicKey key, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    JcaX509ExtensionUtils extensions = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            name,
            new BigInteger(SERIAL_BITS, random),
            Date.from(now.minus(CLOCK_TOLERANCE)),
            Date.from(now.plus(validity)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier, false, extensions.createSubjectKeyIdentifier(key))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            extensions.createAuthorityKeyIdentifier(keys.getPublic()));
  }

  private String sign(X509v3CertificateBuilder builder)
      throws IOException, GeneralSecurityException {
    try {
      return formatPem(
          "CERTIFICATE",
          builder
              .build(
                  new JcaContentSignerBuilder(getSignatureAlgorithm(keys.getPrivate()))
                      .build(keys.getPrivate()))
              .getEncoded());
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static String formatPem(String type, byte[] content) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }
}
