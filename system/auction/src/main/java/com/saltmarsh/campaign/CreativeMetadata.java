package com.saltmarsh.campaign;

import java.util.List;

/**
 * What an advertiser declares about a creative, for comparison with the restrictions of a request. An empty string or
 * list is undeclared. The numbers are codes of the AdCOM 1.0 lists.
 *
 * @param attributes Creative Attributes
 * @param language an ISO 639-1 code or a BCP 47 tag
 * @param appBundle the store id of the advertised app
 * @param mimeTypes the types of the content that the markup loads
 * @param apiFrameworks the API Frameworks that the markup requires
 * @param categoryTaxonomy the Category Taxonomy of {@link Creative#categories}
 */
public record CreativeMetadata(
        List<Integer> attributes,
        String language,
        String appBundle,
        List<String> mimeTypes,
        List<Integer> apiFrameworks,
        int categoryTaxonomy) {

    /** IAB Content Category Taxonomy 1.0. */
    public static final int DEFAULT_TAXONOMY = 1;

    public static final CreativeMetadata NONE =
            new CreativeMetadata(List.of(), "", "", List.of(), List.of(), DEFAULT_TAXONOMY);
}
