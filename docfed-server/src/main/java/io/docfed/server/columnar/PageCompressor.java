package io.docfed.server.columnar;

import com.github.luben.zstd.Zstd;
import io.docfed.rpc.ZstdCodec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/** Compresses Parquet pages with Zstandard. The library's own codecs need Hadoop. */
final class PageCompressor implements BytesInputCompressor {
  private static final int LEVEL = 1;

  private final boolean isEnabled = ZstdCodec.isAvailable();

  @Override
  public BytesInput compress(BytesInput page) throws IOException {
    if (!isEnabled) {
      return page;
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(Math.toIntExact(page.size()));
    page.writeAllTo(bytes);
    return BytesInput.from(Zstd.compress(bytes.toByteArray(), LEVEL));
  }

  @Override
  public CompressionCodecName getCodecName() {
    return isEnabled ? CompressionCodecName.ZSTD : CompressionCodecName.UNCOMPRESSED;
  }

  @Override
  public void release() {}
}
